# Undoing one of two undos revived a run

**Found by:** An independent test of tables and undo.

**How it showed:** Two undos covered a bad run. Rolling back one brought its rows back.

**Cause:** An undo was reversed by inverting what it had done, and the last word won.

**Fix:** A run stands unless a standing undo covers it.

**Test:** `a_run_stays_undone_while_any_undo_of_it_stands`. It failed on the earlier logic.

**Cost:** A stored table whose run was revived in that way now shows as half rewritten.

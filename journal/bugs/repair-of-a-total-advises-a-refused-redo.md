# A failed repair of a total advised a redo that is refused

**Found by:** An independent test of upgrades and recovery.

**How it showed:** The advised `redo RUN --blocks A:B` exited 2.

**Cause:** The advice always named blocks.

**Fix:** It names none for a table without blocks, or one whose rows move.

**Test:** `a_total_whose_input_has_expired_is_made_anew_by_the_redo_that_is_advised`.

**Cost:** None.

# A redo took the half-rewritten mark away

**Found by:** An independent test of tables and undo.

**How it showed:** A fix stopped half way, and its finished blocks were redone. The mark on the rest went, and runs read
the mix.

**Cause:** A stopped run counted only while it held a bundle itself.

**Fix:** A standing run that has committed anything marks each of its bundles whose basis has neither it nor a newer
whole write.

**Test:** `what_a_fix_has_left_stays_marked_whatever_becomes_of_the_rest`. It failed on the earlier logic.

**Cost:** Some stored tables newly show as half rewritten. A run over those blocks clears that.

# A redo can still apply its change twice

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** The change had reached the source by a run of the same function into another table, or by an earlier run
with another text and other inputs but the same rows.

**Cause:** Only runs of the origin's own table are followed, and an earlier one counts by its function or its inputs.

**Fix:** None yet. An ancestry could record the functions that were applied, and a rerun the run whose rows it kept.

**Test:** `known_issue_a_redo_does_not_read_the_change_that_its_function_made_in_another_table`, expected to fail.

**Cost:** None.

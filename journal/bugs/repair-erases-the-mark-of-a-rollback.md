# A repair erased the mark of rows that a rollback had left

**Found by:** An independent test of the operator's tools.

**How it showed:** A redo's rows had outlived the rollback of its origin, and were marked. Their repair made the same rows,
with no mark.

**Cause:** A redo that is sent after a rollback is meant to bring rows back. The repair was judged by its own place in the
order.

**Fix:** It is judged by the place of the run that it repairs.

**Test:** `a_repair_keeps_the_mark_of_rows_that_a_rollback_has_left`. It failed without the fix.

**Cost:** None.

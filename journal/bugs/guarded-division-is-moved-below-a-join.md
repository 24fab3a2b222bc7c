# A guarded division failed below a join

**Found by:** An independent test of SQL.

**How it showed:** `10 / x.n > 6` failed with a division by zero, though `x` had no zero.

**Cause:** The optimiser copied the condition to the join's other side, or moved it below. Only arithmetic on words was held
back.

**Fix:** So are a division by a column, and a cast that may not fit.

**Test:** `a_condition_that_can_fail_is_not_tried_on_rows_that_a_join_leaves_out`.

**Cost:** Such a condition no longer makes a join's input smaller. A join of 500,000 rows with themselves by block, with a cast in a
condition on each side, took 30 to 100 times as long. A copy of the condition with `TRY_CAST` could be pushed down in its place.

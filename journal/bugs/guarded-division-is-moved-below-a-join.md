# A guarded division fails below a join

**Found by:** An independent test of SQL.

**How it showed:** `10 / x.n > 6` failed with a division by zero, though `x` had no zero.

**Cause:** The optimiser copies the condition to the join's other side, or moves it below. Only arithmetic on words was held
back, and a physical rule moved even that.

**Fix:** A condition with a division, a narrowing cast or checked arithmetic stays above the join. Doing only that was tried and
undone: such a condition no longer guarded the others, and a join took 30 to 100 times as long. So a copy goes down in its place,
which keeps each row on which it would fail. A copy made with `TRY_CAST` would have covered no overflow. The physical rule no longer runs.

**Test:** `a_condition_that_can_fail_is_not_tried_on_rows_that_a_join_leaves_out`.

**Cost:** Such a condition is computed again on the rows that the join keeps, and failing rows are found by halving their batch. A
condition in `ON` may still be tried on any row of its side.

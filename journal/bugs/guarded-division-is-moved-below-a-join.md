# A guarded division fails below a join (open)

**Found by:** An independent test of SQL.

**How it showed:** `10 / x.n > 6` failed with a division by zero, though `x` had no zero.

**Cause:** The optimiser copies the condition to the join's other side, or moves it below. Only arithmetic on words is held
back.

**Fix:** None yet. Holding back each division by a column, and each cast that may not fit, was tried and undone. Such a
condition then no longer guarded the others, so that ordinary queries failed, and a join took 30 to 100 times as long. A copy
that cannot fail, with `TRY_CAST`, would have to go down in its place.

**Test:** `known_issue_a_condition_that_can_fail_is_not_tried_on_rows_that_a_join_leaves_out`.

**Cost:** None.

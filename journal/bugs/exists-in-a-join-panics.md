# `OR NOT EXISTS` in a join's `ON` panicked

**Found by:** A generated query, number 280 of seed 61057.

**How it showed:** The run was refused with `index out of bounds`, and `query` exited 1.

**Cause:** Such a subquery becomes a join only in the optimiser's second round, when its columns have all been dropped. DataFusion names
the answer after the first of them.

**Fix:** A subquery with none is given a constant.

**Test:** `an_exists_in_a_joins_condition_may_need_none_of_its_columns`. It failed on the code before the fix.

**Cost:** None.

# A condition overflowed on rows that a join drops

**Found by:** Earlier work that was not released.

**How it showed:** Arithmetic on words in a `WHERE` failed the bundle for a token that the join to trusted ones leaves
out.

**Cause:** The optimiser moved the condition below the join.

**Fix:** A condition that can overflow stays above it.

**Test:** `a_condition_that_can_overflow_sees_only_the_rows_that_a_join_keeps`. It failed on the code before the fix.

**Cost:** Such a condition is tested after the join.

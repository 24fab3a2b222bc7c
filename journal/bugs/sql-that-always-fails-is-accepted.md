# SQL that could never work was accepted

**Found by:** An independent test of SQL.

**How it showed:** `string_agg` with a column for its delimiter failed every bundle.

**Cause:** DataFusion rejects these only when it makes an accumulator or calls the function.

**Fix:** Planning makes each accumulator once. Functions that need certain constants are called on no rows, after
constants are folded.

**Test:** `a_call_that_fails_on_any_rows_is_refused_at_submit`. It failed on the code before the fix.

**Cost:** None.

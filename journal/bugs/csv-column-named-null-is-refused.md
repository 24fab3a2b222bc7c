# A CSV with a column named `NULL` was refused

**Found by:** An independent test of the fix for null words.

**How it showed:** A pivot's header `day,NULL,usdc` was called a row of values.

**Cause:** A null word always counted as a value.

**Fix:** It counts only if no other word of the row stands above a number, a time or hex.

**Test:** `a_pivot_may_have_a_column_named_null`.

**Cost:** None.

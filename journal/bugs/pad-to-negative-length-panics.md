# `lpad` to a negative length panicked

**Found by:** An independent test of SQL.

**How it showed:** `query` exited 101, and a bundle failed.

**Cause:** DataFusion sizes a buffer from a column's lengths as unsigned numbers.

**Fix:** Computed lengths are raised to zero first.

**Test:** `a_computed_argument_means_what_a_constant_does`. It failed on the code before the fix.

**Cost:** None.

# The default of `lag` was cut to its column's type

**Found by:** An independent test of SQL.

**How it showed:** `lag(n, 1, 0.5)` gave 0.

**Cause:** DataFusion casts the default inside the function.

**Fix:** Every [implied cast](../implied-casts.md) must keep its value, and this one is checked like the others.

**Test:** `an_implied_cast_that_would_change_a_value_is_refused`. It failed on the code before the fix.

**Cost:** None.

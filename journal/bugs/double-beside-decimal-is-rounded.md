# A double beside a decimal was rounded to 15 places

**Found by:** An independent test of SQL.

**How it showed:** A price of 1.5e-18 became 0 in `coalesce`, `CASE`, `UNION` and joins.

**Cause:** DataFusion casts the double to `DECIMAL(30, 15)`, and only plain comparisons prevented that.

**Fix:** In functions and `CASE` the decimal becomes a double. Every [implied cast](../implied-casts.md) must keep its
value, so the other forms are refused.

**Test:** `a_common_type_holds_every_operand` and `an_implied_cast_that_would_change_a_value_is_refused`. It failed on
the code before the fix.

**Cost:** Such a column is now a double. A `UNION` of the two needs a cast.

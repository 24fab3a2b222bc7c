# The median of negative decimals was rounded down

**Found by:** An independent test of SQL.

**How it showed:** That of -1 and -2 was -2, where the manual and DuckDB say -1.

**Cause:** A cut part of the gap was added to the lower value, in `percentile_cont` and in DataFusion's `median`.

**Fix:** `percentile_cont` cuts toward zero, and the median of decimals is that function.

**Test:** `a_decimal_between_two_is_cut_toward_zero`.

**Cost:** The median of decimals keeps a list for each group, as `percentile_cont` does. It was not timed.

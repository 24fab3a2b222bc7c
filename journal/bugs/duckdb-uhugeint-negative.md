# The largest UHUGEINT was stored as -1

**Found by:** An independent test of Python functions.

**How it showed:** The run was done, with a negative number.

**Cause:** DuckDB gives its bits as a signed decimal.

**Fix:** A negative value in such a column is refused. So is a nested UHUGEINT.

**Test:** `values_that_arrow_would_change_are_refused_or_stored_exactly`.

**Cost:** One pass over the column.

# The check of DuckDB's decimals wrapped long intervals

**Found by:** An independent test of clients.

**How it showed:** In a Python function, `execute(...).df()` gave a wrong interval above 292 years if the query also had a sum.

**Cause:** The rows pass through Arrow for that check, and DuckDB's microseconds overflow Arrow's nanoseconds.

**Fix:** Such nanoseconds are no multiple of 1,000, and are refused with a hint at `sql`, which needs no Arrow. That finds every interval up to 73,000 years. Of longer ones, 1 in 125 would pass.

**Test:** `every_way_from_duckdb_to_doubles_keeps_the_digits_or_fails`. It failed on the code before the fix.

**Cost:** One more pass over the intervals of such a result.

# `staging.prices.v` read the column of `prices`

**Found by:** An independent test of the clients.

**How it showed:** Each side of a comparison of the two tables was the same column.

**Cause:** DataFusion lets a table without a namespace match any.

**Fix:** Two such tables in sight of each other are refused until one has an alias, as in PostgreSQL.

**Test:** `a_table_is_not_taken_for_its_namesake`. It failed on the code before the fix.

**Cost:** None.

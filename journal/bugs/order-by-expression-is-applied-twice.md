# An expression in `ORDER BY` was applied twice after `DISTINCT` or a group

**Found by:** An independent test of SQL.

**How it showed:** `SELECT DISTINCT -x AS x ... ORDER BY -x LIMIT 1` kept the wrong row. So did `GROUP BY ALL` and `ROLLUP`.

**Cause:** A name in a sort key meant the input only if the rows were not merged, or if that very column was a group key.
Otherwise it meant the output. Reading the code showed more such places: `GROUP BY 1`, `GROUP BY -x`, `* REPLACE`, a
`SELECT` in brackets, a key with a subquery in it, and a field `e.x AS x`. Comparing 300 such queries with DuckDB showed
that DataFusion also took `-(-x)` for the group key `-x`, and that `sum(x) AS x ... ORDER BY sum(x)` was refused.

**Fix:** The name means the input wherever the `SELECT` list or `GROUP BY` has it outside an aggregate or a window. A key
that repeats an output's expression is that output. Any other is computed from the input, or refused, as in PostgreSQL.
Inside an aggregate a name is always the input.

**Test:** `a_sort_key_that_repeats_an_output_is_applied_once`, and the generator's queries by one key.

**Cost:** `SELECT DISTINCT lower(s) AS s ... ORDER BY length(s)` is now refused. Its output needs another name.

# An expression in `ORDER BY` was applied twice after a `UNION` or brackets

**Found by:** Reading the fix of a like bug, and confirmed against DuckDB.

**How it showed:** `SELECT -x AS x ... UNION ALL ... ORDER BY -x LIMIT 1` kept the greatest output, and DuckDB the least. After
`(SELECT -x AS x ... LIMIT 3)`, DuckDB also reads `x + 0` as the input.

**Cause:** DataFusion sees only the outputs there.

**Fix:** A key that repeats an output of the first `SELECT` is that output. One that only a later arm repeats is refused. So is,
after a single query in brackets, any other expression over a computed output. Other keys after a set operation mean the outputs,
as in DuckDB.

**Test:** `a_sort_key_after_a_union_or_brackets_is_not_applied_twice`.

**Cost:** Those two forms need a bare name, or `SELECT * FROM (...)`.

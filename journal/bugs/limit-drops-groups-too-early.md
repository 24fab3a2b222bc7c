# A `LIMIT` dropped groups that were still needed

**Found by:** An independent test of SQL.

**How it showed:** Under `ORDER BY key LIMIT 2`, `count(*) OVER ()` over five groups gave 2. And
`SELECT abs(x) AS x ... GROUP BY x ORDER BY x LIMIT 2` kept the first rows by the old `x`.

**Cause:** DataFusion's rule `LimitAggregation` hands a sort's limit to an aggregate further down whose key or `min` or `max`
has the sort column's name. It passes windows and projections on its way. The generator of queries ordered every `LIMIT`
by all columns, and the rule only acts on one.

**Fix:** The rule is off the list. So are `LimitPushPastWindows` and `TopKRepartition`, in which I found no fault but which
also carry a limit past an operator, and `WindowTopN`, which a setting kept off. I read the rules that stay:
`LimitedDistinctAggregation` acts only right below a limit with no order, `LimitPushdown`, `PushdownSort` and the sort
pushdown pass only operators that say that they keep every row, and `push_down_limit` follows columns by their expressions.
A run of an earlier release that has a `LIMIT` already does not go on.

**Test:** `crates/sql/tests/sql/limits.rs`, and `the_first_rows_of_groups_and_windows_are_duckdbs`, for which the generator
now sorts groups, windows and joins by one key. On the code before the fix, 5 of its 300 queries were wrong.

**Cost:** Such a query now keeps all its groups, or sorts all rows for its window. Both spill. The time was not measured.

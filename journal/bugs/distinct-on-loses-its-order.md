# A `DISTINCT ON` lost its order

**Found by:** An independent test of fixes.

**How it showed:** In a `WITH` that was read twice, its `LIMIT` kept the first days for the last. In any query, a list of its rows
came shuffled.

**Cause:** It holds its `ORDER BY` itself, where the rules looked for a sort.

**Fix:** Its limit gets no other sort. Calls right above it that name no order are given its keys. A refusal, as for other sorts,
would take every such query whose order only chooses the rows.

**Test:** `the_order_of_a_distinct_on_reaches_its_limit_and_the_calls_above_it`

**Cost:** Those calls sort their rows.

**Again:** An independent review found the order lost beside another window, or an ordered `string_agg`. It now passes those too.
An `array_agg(x)[n]` beside a call that sorts the group's rows otherwise is refused.

# A bound by another table's row loses keys

Since 0.8.0, [a proof](../proof-under-lag.md) has replaced picks.

- **Found by:** An independent review of [the rule of picks](latest-rows-look-like-a-plain-filter.md).
- **How it shows:** While a source lags, a refresh loses keys and exits 0, if it keeps the rows that have no later one in another table. So it does with `n >= newest.n`, or with the periods that hold a stored tip.
- **Cause:** Suspected: each is recorded just as an as-of join is, which must not wait.
- **Fix:** None has been tried. A record that the bound must hold for all rows would tell the first apart.
- **Test:** `known_issue_rows_without_a_later_one_in_another_table_wait_for_a_lagging_source`.

# A `LIMIT` over a lateral join kept other rows in each use

- **Found by:** Generated queries.
- **How it showed:** Two uses of such a `WITH`, which had no `ORDER BY`, differed in a run.
- **Cause:** The lateral subquery's tie made the limit look correlated, so it was given no order.
- **Fix:** Only ties that lead out of the limit's input count.
- **Test:** `a_limit_over_a_lateral_join_keeps_the_same_rows_in_each_use`.

# A `LIMIT` over unnested sorted rows keeps other rows in each use

**Found by:** Generated queries.

**How it showed:** Two uses of a `WITH` differed in a slot, though not in `query`. Its `LIMIT` had no `ORDER BY`, and stood over a
sorted, limited subquery that was joined to `unnest ... WITH ORDINALITY`.

**Cause:** Not yet known.

**Fix:** None was tried.

**Test:** `known_issue_a_limit_over_unnested_sorted_rows_keeps_the_same_in_each_use`

**Cost:** None.

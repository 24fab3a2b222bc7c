# A `LIMIT` over unnested sorted rows kept other rows in each use

**Found by:** Generated queries.

**How it showed:** Two uses of a `WITH` differed in a slot, though not in `query`. Its `LIMIT` had no `ORDER BY`, and stood over a
sorted, limited subquery that was joined to `unnest ... WITH ORDINALITY`.

**Cause:** Two places said whether rows have one order. The first saw through `unnest`, `VALUES` and windows, and left the limit alone. The
second did not, and sorted the limit's input by all columns, after each use had dropped those that it did not need.

**Fix:** Both ask `always_has_one_order`. It sees through no window that sorts, since only the uses that need its value would. A first try
exempted every window without keys, and failed: a run sorts for those too, unless they follow a sort.

**Test:** `a_limit_over_unnested_sorted_rows_keeps_the_same_in_each_use`, `a_limit_that_is_read_twice_chooses_once`

**A lead beside it:** A `--per-bundle` function with such a `LIMIT` was said to upload again with no fault. Of five shapes, only a limit over a
`UNION ALL` did, whose arms race: 5 and 6 of 24 bundles had other rows in a rerun. A run that has begun only to digest then computes such a
bundle a second time, as for any change, and never a third. Each choice is a right answer, so that stays.

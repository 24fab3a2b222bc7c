# Grouping sets of `string_agg(DISTINCT ...)` or `approx_median` killed the slot

**Found by:** Trying variants of the like bug of plain groups.

**How it showed:** `GROUPING SETS ((n), (n, data))` over 400,000 values of `n` failed its bundle for memory.

**Cause:** Such aggregates keep an object for each group, so their input is sorted by group. Grouping sets have no one such order.

**Fix:** Each row is copied for every set, with that set's keys and ID. That makes plain groups, which are sorted. With no rows,
the sets are aggregated as before, for their totals.

**Test:** `grouping_sets_with_an_object_for_each_group_spill`, which was expected to fail before, and
`grouping_sets_of_aggregates_that_keep_objects` for the rows.

**Cost:** Such a query sorts its input once for every set. One group, such as a grand total, must still fit in memory.

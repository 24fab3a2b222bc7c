# `string_agg(DISTINCT ...)` killed the slot on many groups

**Found by:** An independent test of the limits.

**How it showed:** So did `approx_median` and `array_agg(... ORDER BY ...)[1]`, on a million groups of one row.

**Cause:** These keep an object for each group. To spill, DataFusion first makes small arrays of all of them, uncounted.

**Fix:** Any such aggregate sorts its input by group, and then holds one batch of groups at a time, also over a `UNION ALL`. On a
frugal second try any aggregate does, since `max` of wide bytes had the same fault. Failing over to that only when memory
is short would have rested on those objects' own reports of their size.

**What is left:** Keys that are random, maps or nested doubles are not sorted first.

**Test:** `an_aggregate_with_an_object_for_each_group_spills`. It failed on the code before the fix.

At first the fix refused `first_value` and `last_value` with several orders, since DataFusion renames a function that it turns round.
`groups_that_are_sorted_first_keep_each_functions_order` holds that.

**Cost:** A sort, even for a few groups.

# The oracle told the guards of other plans than a cluster does

**Found by:** Seeds 98000303 and 98001979, which lost rows in one process and not on a cluster.

**How it showed:** Both shrink to one history. A table holds each bundle's total of an import. Then it becomes the join of that import to the totals of a second,
short export. A cluster of 0.7.0 fails that run, with "column `v` would get other values". In one process it committed.

**Cause:** The driver, not the product. It gave the guards a `Flow` for each shape of function that was written by hand, and the old guards chose from that
what to compare. With the flows of the real planner, and no other change, both seeds hold.

Three guesses at the one wrong field failed: the join's `aggregation`, the missing `required`, and the total's `keeps_all`. None alone changed the outcome.

The same flows had hidden a false refusal: with the real ones, seed 81 of the 600 that the suite plays fails on 0.7.0's rules.

**Fix:** The hand-written flows are gone. `drivers/in_process/planner.rs` runs the product's slot on a thread, and asks it once for each kind of function.

**Test:** `a_total_of_a_short_export_is_joined_to_the_whole_one` and `a_total_of_one_short_export_is_joined_to_another`, in `script/named.rs`. Both lost rows with
the old flows. The rule for replacing reads no flow for them at all.

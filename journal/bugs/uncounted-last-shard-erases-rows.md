# A missing last shard that nothing counts

No import can see this, but the run is refused by the [counts of the table's earlier input](../censuses.md).

**Found by:** An independent test of imports.

**How it showed:** Three of four unsorted shards are imported. A run over an existing table replaces its bundles with three quarters of their rows.

**Cause:** The folder equals a whole export of a filtered table, in names, sizes and rows. Refusing it would refuse those. [Raw logs](first-shard-missing-erases-rows.md),
a count in the names, a manifest, and an earlier version of the source each show the loss. Raw logs do not in two cases:

| Lost | The same files come from |
|---|---|
| A shard [much smaller than the rest](whole-export-of-logs-is-refused.md), if those were not cut at a round number of rows | A filter that drops just its logs, such as one contract's |
| One shard of two, if the other is not named as a first part, or logs were not [dealt out one by one](half-or-rest-of-raw-logs-is-missed.md) | A filter that keeps just the other's logs |

**Test:** `a_last_shard_that_nothing_counts_is_missed_by_the_table_that_had_it`.
`a_whole_export_can_be_the_same_bytes_as_one_that_lacks_a_shard` writes three of four shards, and a whole export of a filtered table in three.
Their names and bytes are equal, so no check of the files can refuse the one and accept the other.

# A missing last shard that nothing counts

This has no fix.

**Found by:** An independent test of imports.

**How it showed:** Three of four unsorted shards are imported. A run over an existing table replaces its bundles with three quarters of their rows.

**Cause:** The folder equals a whole export of a filtered table, in names, sizes and rows. Refusing it would refuse those. [Raw logs](first-shard-missing-erases-rows.md),
a count in the names, a manifest, and an earlier version of the source each show the loss. Raw logs do not if half of them are
missing, or [much less than the smallest shard](whole-export-of-logs-is-refused.md), since filters leave the same.

**Test:** `known_issue_a_last_shard_that_nothing_counts_is_missed`, expected to fail.

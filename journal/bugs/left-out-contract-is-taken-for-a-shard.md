# A contract that is left out is taken for a missing shard (open)

**Found by:** An independent test of the fixes to imports.

**How it showed:** Raw logs were partitioned by contract. With one contract left out, by `--only` or by the export's filter,
the import was refused as incomplete.

**Cause:** The holes in `log_index` are about a shard's share. Only files beside the imported ones count as left out, and
partitions such as `contract=7/` count as shards.

**Fix:** One was tried and [undone](guesses-about-shards-let-losses-through.md). It counted the logs of files that were not chosen,
and excused holes that came in runs below a contract's partition. A filter can give the same bytes as a lost shard.

**Test:** `known_issue_a_partition_that_only_leaves_out_is_not_missing` and
`known_issue_raw_logs_whose_filter_leaves_out_just_a_shards_share_are_whole`, expected to fail.

**Cost:** None.

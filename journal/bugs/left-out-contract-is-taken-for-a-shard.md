# A contract that was left out was taken for a missing shard

**Found by:** An independent test of the fixes to imports.

**How it showed:** Raw logs were partitioned by contract. With one contract left out, by `--only` or by the export's filter,
the import was refused as incomplete.

**Cause:** The holes in `log_index` were about a shard's share. Only files beside the imported ones counted as left out, and
partitions such as `contract=7/` counted as shards.

**Fix:** Before a refusal, the logs of the files that were not chosen are counted too, so they excuse just the holes that they
fill. Contracts' partitions are no shards. Nor is a last file missing from one if the holes come in runs, and are more than it
could fill.

**What is left:** A filter that leaves out just a shard's share of an export without such partitions, or that picks logs as
chance would, can give the same bytes as a lost shard. That is still refused:
`known_issue_raw_logs_whose_filter_leaves_out_just_a_shards_share_are_whole`.

**Test:** `a_partition_that_only_leaves_out_is_not_missing` and `a_contract_that_a_filter_leaves_out_is_not_missing`. Both fail
without the fix.

**Cost:** A listing, and a read of the other files' indexes, before a refusal. A contract's whole partition that was lost is
the same as one that was filtered out, and now passes also where contracts are numbered.

# New rules on shards refused sound exports

**Found by:** An independent test of the fixes to imports.

**How it showed:** Partitions such as `tx_type=0/` and `tx_type=2/`, one of two shards' folders under `--only`, and logs with
some null `chain_id` were called incomplete.

**Cause:** A partition's value was taken for a shard's number. A lone first part was not seen to lie in a shard's folder.
Null was a chain of its own.

**Fix:** Partitions by value are not counted. A file in a shard's folder is no lone first part. A chain column with nulls is
not used.

It left [loads of two chains](loads-of-two-chains-are-taken-for-shards.md),
[contracts that are left out](left-out-contract-is-taken-for-a-shard.md) and
[cuts between equal rows](cut-between-equal-rows-is-taken-for-a-copy.md).

**Test:** `a_partition_without_rows_and_a_shard_that_is_left_out_are_not_missing` and
`a_chain_column_with_nulls_neither_hides_a_shard_nor_makes_one_missing`.

**Cost:** None.

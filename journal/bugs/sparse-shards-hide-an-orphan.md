# Sparse shards hid an orphan

**Found by:** The developer of the follower, by reading it.

**How it showed:** A block had rows on the old fork and none on the new. It came before the first that differed, so the follower began the reorg after it.

**Cause:** Among shards, a missing hash counted for nothing.

**Fix:** It counts between two files that are named as the same shard or partition. A later shard that has those rows after all brings them back.

**Tests:** `sparse_shards_and_partitions_hide_no_orphan_before_the_first_block_that_differs`, `rows_may_move_to_another_shard_when_their_blocks_are_extracted_again`. The generated shards may now be sparse.

**Cost:** Rows that move to a later shard are absent until it lands.

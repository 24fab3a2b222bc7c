# An overlap of one block hid a deeper reorg

**Found by:** An independent test of feeds.

**How it showed:** The hint, and a follower, retracted only the overlap's first block, and earlier orphans stayed without a word.

**Cause:** The first block that differed was taken for the reorg's first.

**Fix:** Unless an earlier block agrees, both say that the reorg may be deeper. Nothing in the files can show whether it is, so a follower still takes it.

**Test:** `another_hash_is_no_stamp_and_no_further_row_and_may_hide_a_deeper_reorg`.

**Cost:** None.

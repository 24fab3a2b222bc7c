# A hint offered the block's hash as a stamp

**Found by:** An independent test of feeds.

**How it showed:** After the hinted `declare --stamps block_hash`, an append kept an orphaned block.

**Cause:** A column that differed in every row passed for a stamp.

**Fix:** No hint offers a block's hash or its parent's, and an overlap compares them whatever is declared.

**Test:** `another_hash_is_no_stamp_and_no_further_row_and_may_hide_a_deeper_reorg`.

**Cost:** None.

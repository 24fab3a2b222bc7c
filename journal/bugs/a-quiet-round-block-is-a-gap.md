# A quiet block at a round end was a gap

**Found by:** An independent test of feeds.

**How it showed:** After a file named `990_to_1000` with no rows in block 1,000, a follower waited for ever, and an append blocked the refresh.

**Cause:** A round end is taken as exclusive. Only a name that began like `1_to_`, in the same import, closed the seam.

**Fix:** Any round end is inclusive if the next name begins one block later. A name that ends with 999 closes no seam any more.

**Test:** `a_round_end_is_inclusive_before_the_block_after_it_but_no_other_block_may_be_missing`, `names_give_ends_exactly`.

**Cost:** None.

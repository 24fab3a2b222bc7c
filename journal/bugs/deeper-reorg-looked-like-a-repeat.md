# A deeper reorg that only emptied blocks looked like a repeat

**Found by:** The oracle of forks, on seed 34.

**How it showed:** A reorg was first taken a block too late. The right `--from-block` was then refused, since an earlier reorg had
begun there too.

**Cause:** That block is empty on the new fork, so both exports had the same bytes, and the second counted as listed.

**Fix:** A file counts as listed only if its name claims no earlier blocks.

**Test:** `a_deeper_reorg_that_only_empties_blocks_is_no_repeat`.

**Cost:** None.

# Without hashes, two reorgs of the same blocks looked like one

**Found by:** An independent review of the fixes for reorgs.

**How it showed:** Logs took one reorg and transactions the next. Their join dropped the rows of those blocks, and exited 0.

**Cause:** Any `--from-block` over the doubted blocks counted as the same reorg.

**Fix:** An import that follows another's reorg is compared with it, in the columns of the same name. A column counts if one's values were
among the other's throughout the 500 blocks before the fork, and differed in at least 20 of them. If each then has values that the other lacks,
the doubt passes to the other import. One side's were enough at first, and an independent review blocked a join by a transaction without logs. Each block is sampled by its 64 lowest hashes.

**Test:** `a_shared_column_tells_two_reorgs_of_the_same_blocks_apart` and `logs_may_have_only_some_of_their_forks_transactions`.

**Cost:** Such an import reads up to 1,000 blocks of both sources. Those without such a column [remain open](forks-that-no-file-shows.md).

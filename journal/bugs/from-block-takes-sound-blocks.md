# `--from-block` took blocks that no reorg had touched

**Found by:** A tester's scripts of ordinary jobs.

**How it showed:** A repeated job retracted what it had appended, and its append then passed those files over. One chain's reorg took another chain's rows
from a source of both. A mistyped `--only` retracted, and added nothing. Every command exited 0.

**Cause:** Any loss of up to 1,000 blocks was taken as meant.

**Fix:** All three are refused. A repeat is known by its first block and its files' checksums, and the chains by what the source has recorded.

**Tests:** `neither_a_repeated_reorg_nor_a_mistyped_pattern_retracts_sound_blocks` and `one_chains_reorg_takes_no_rows_of_another_in_its_source`.

**What that missed:** A repeat with no files, or with `--replace`. The first is now refused too. And a retraction records the blocks that each file has vacated,
so an append that would pass one over is refused until other rows are there. Orphans that are left in a folder are refused meanwhile, since nothing tells them from
sound files. The test is `an_append_passes_over_no_retracted_file_that_nothing_has_replaced`.

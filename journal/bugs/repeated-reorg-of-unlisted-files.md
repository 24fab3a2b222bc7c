# A repeated reorg still erased later blocks

**Found by:** An independent test of imports and reorgs.

**How it showed:** Since its first try, a second reorg had cut its file, or the whole folder had been imported. The repeat exited 0.

**Cause:** A repeat was recognised only by the files that the source still listed.

**Fix:** A retraction records the files that it brought. If one of an earlier release stands from the same block, a reorg needs `--replace` to shorten the source.

**Tests:** `a_repeated_reorg_is_recognised_though_its_files_are_no_longer_listed`.

**Left:** A repeat whose files were written anew, with other bytes, is not recognised.

# A repeated reorg erased later blocks, if its files were extracted anew

**Found by:** An independent test of imports.

**How it showed:** The repeat exited 0, and took the blocks that had been appended since.

**Cause:** A repeat was recognised by its files' bytes.

**Fix:** The new files are compared with the source, by hashes or else by rows without their stamps. Unless they show another
fork, they take no blocks that came after the first reorg.

**Test:** `a_repeated_reorg_is_recognised_in_other_bytes` and `a_repeated_reorg_is_recognised_by_its_rows_whatever_their_stamps`.

**Cost:** A second reorg from one block needs `--replace` if it has no hashes, overwrites its files in place, and shortens the
source.

# An append makes an orphaned import the later fork (open)

**Found by:** An independent test of the documented limits.

**How it showed:** A reorg was mended under a second name, the first import's daily append went on, and a run from it put the
orphans back.

**Cause:** Two imports are ordered by when their bundles' hashes were recorded, which any append renews.

**Fix:** dfb40b7a gave two imports no order, and was undone. A second reorg, or a refresh from an old export, then let orphans
back, and a copy could not follow its source's new export. It also read all hashes where 0.6.0 reads a quarter, and three tests of
the core demand the old rule. 8f735a25 has a mend of the first two faults.

**Test:** None. dfb40b7a has one.

**Cost:** None.

# Pieces read overlapping files again

**Found by:** An independent test of hot bundles, before any release had pieces.

**How it showed:** A bundle of 800 MB lay in eight files, each with rows of all its blocks. On a store of 60 MB/s, a total by block read it 3.1 times and took 42 s. Before there were pieces, it read it once in 15 s, or twice in 28 s if an idle slot split it early. So it does now.

**Cause:** Bytes alone decided the pieces. One that is cut by blocks reads every row group that may have a row of them.

**Fix:** Where the files' ranges add up to over one and a half bundles, only row-wise functions have pieces. The others are split as before, once idle slots and the store allow it.

**Test:** `files_that_overlap_are_cut_by_rows_but_not_by_blocks_which_would_read_each_again`.

**Cost:** Such a bundle is read once for the row-wise runs, and once for the others. Overlapping files that are each sorted lose their pieces too.

One unsorted file was [mended later](pieces-read-an-unsorted-file-again.md).

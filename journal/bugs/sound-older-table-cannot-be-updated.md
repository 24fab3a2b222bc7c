# A sound table of 0.2.0 could not be updated

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** A table had been filled from successive imports, of which the first had expired. Every run from it into a
table with rows was refused, and so was the `redo` that should lift that.

**Cause:** Blocks whose files had expired unchecked were doubted, also where the source no longer has such blocks, so that no
run could settle them.

**Fix:** Those are not doubted, as for a source that was dropped.

**What is left:** A table whose raw files were deleted from their bucket is still refused. So is an unfinished update of
0.3.0 whose table's import was replaced and has expired. An update reads every row that it replaces, so `shortfall` and the
submit should not hold a table's doubts against itself. These have no test.

**Test:** `a_table_whose_source_no_longer_has_its_blocks_can_be_updated`.

**Cost:** A hole in such an import is not known.

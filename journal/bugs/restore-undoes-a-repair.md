# A restore went back to a file that had been repaired

**Found by:** A review of the table's history.

**How it showed:** A lost file was repaired, and a bad run followed. `restore --to` the good run failed in that bundle,
which kept the bad rows.

**Cause:** A restore covered every later run, so also the repair, and the lost file was due again.

**Fix:** A repair stands or falls with its origin alone, unless it is rolled back by name. An undo over a file that was
lost and never repaired still fails in that bundle, keeps its rows and marks them: nothing holds the old rows but a
`redo`.

**Test:** `a_restore_keeps_the_repairs_of_the_rows_that_it_goes_back_to`.

**Cost:** None.

# A rollback was stuck behind a superseded run

**Found by:** An independent test of tables and undo.

**How it showed:** A bad run had overtaken a sound one. Its rollback exited 1, and counted, with the bad rows in place.

**Cause:** The open did not look at what would be due.

**Fix:** The open of an undo works out the rows that are due in every bundle, and is refused if any cannot be had. It
names the `redo` or the rollback that clears the way.

**Test:** `rows_that_a_superseded_run_never_made_are_not_passed_over`. It failed on the earlier logic.

**Cost:** Such a rollback exits 2 and changes nothing, where it used to do a part. The open reads up to three job
records for each bundle.

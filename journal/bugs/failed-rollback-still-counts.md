# A rollback that failed everywhere still counted

**Found by:** An independent test of tables and undo.

**How it showed:** A fix's rollback failed in every bundle, under an update, and was closed. Rolling back the update
later brought the bug back.

**Cause:** A rollback counted from its open, however it ended.

**Fix:** The open of an undo works out the rows that are due in every bundle, and is refused if any cannot be had. One
that settles no job does not count.

**Test:** `a_rollback_that_an_update_is_in_the_way_of_does_not_lie_in_wait`. It failed on the earlier logic.

**Cost:** Such a rollback exits 2 and changes nothing, where it used to do a part. The open reads up to three job
records for each bundle.

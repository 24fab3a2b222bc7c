# Undone rows beneath an update were not marked

**Found by:** An independent test of tables and undo.

**How it showed:** A bad run was rolled back after an update of one bundle. Its rows lived on there unmarked, and runs
read the mix.

**Cause:** Only a bundle's last maker was looked at.

**Fix:** The open of an undo works out the rows that are due in every bundle, and is refused if any cannot be had. Where
an update commits after that, the bundle is marked, since its basis holds an undone run.

**Test:** `undone_rows_are_marked_beneath_an_update`. It failed on the earlier logic.

**Cost:** Such a rollback exits 2 and changes nothing, where it used to do a part. The open reads up to three job
records for each bundle.

# A restored state collected the newer state's files at once

- **Found by:** An independent test of the operator's tools.
- **How it showed:** A backup with an unfinished run was restored. The files that the run had committed since were
  deleted by the next collection, so the newer state was damaged when it was brought back.
- **Cause:** Only files of unknown runs were spared. These looked like a known job's losing attempts.
- **Fix:** No data file is collected until the retention time has passed since the restore.
- **Test:** `a_restored_state_keeps_the_files_that_the_newer_one_committed_under_its_own_jobs`.
  Seen to fail without the fix.
- **Cost:** Garbage piles up for that long.

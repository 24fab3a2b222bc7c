# Runs shared a scan of files that they read differently

**Found by:** A review of every cache and its key.

**How it showed:** Of two runs in one task, one on an import before `--little-endian` and one after, both got the same bytes or the same empty answer.

**Cause:** Runs share a scan if their files are the same, and the scan took its options from the first run's version.

**Fix:** A run whose columns or block column differ from those of the first leaves the task, and goes on alone.

**Test:** `runs_that_read_the_same_files_in_two_ways_share_no_scan`. It failed on the code before the fix.

**Cost:** Runs on two versions of a table with different columns share no scan.

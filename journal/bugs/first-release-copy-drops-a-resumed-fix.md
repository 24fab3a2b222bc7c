# A copy that 0.1.0 made could drop a fix that was resumed

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A fix was cancelled, `t` was copied, and the fix was resumed. `publish` took the copy.

**Cause:** The bundles that a run has now were taken for those that it had when the copy read them. 0.1.0 kept neither the version that a run read nor
the time of a swap beyond the retention.

**Fix:** Task numbers in file names told which jobs came late, but not for a job without files. The migration takes each run's sources from [the scheduler's record](../stored-format.md#facts-in-place-of-old-records).

**Test:** `a_copy_of_format_1_lacks_a_resumed_fix_that_wrote_no_file`.

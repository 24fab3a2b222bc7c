# A copy that 0.1.0 made could drop a fix that was resumed

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A fix was cancelled, `t` was copied, and the fix was resumed. `publish` took the copy.

**Cause:** The bundles that a run has now were taken for those that it had when the copy read them. 0.1.0 kept neither the version that a run read nor
the time of a swap beyond the retention.

**Fix:** Every release numbers its submits and tasks in one series, and a file's key names its task. Both records last. A bundle with a file of a
later task than the copy's submit was not read. An empty bundle shows no task, so it counts as late if any of its run's does.

**Test:** `a_copy_of_format_1_lacks_a_fix_that_was_resumed`. It failed without the fix.

**What is left:** If the resumed fix emptied every bundle that it had left, no lasting record tells it from one that ended before the copy. To refuse
that would refuse every copy of a table whose last bundles are empty. `known_issue_a_copy_of_format_1_lacks_a_resumed_fix_that_wrote_no_file` shows it.

**Cost:** A question about a run of 0.1.0 reads one job's record for each of its bundles.

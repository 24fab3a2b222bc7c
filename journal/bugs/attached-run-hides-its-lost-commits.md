# A run that was at work hid its lost commits

**Found by:** An independent test of requests and restores.

**How it showed:** The catalog lost two commits of an unfinished run. `run --id` attached, counted them, and exited 0.

**Cause:** Only a run that had ended was compared with the catalog.

**Fix:** So is one that has committed anything. `wait` still gives the run's own exit code.

**Test:** `a_run_whose_commits_the_catalog_lacks_is_undone` covers the rule. No test in the project drives the command over
such a state.

**Cost:** None.

**A race in that fix:** The black box attached to a run whose every bundle the catalog had settled, and whose table had just been published over, before
the scheduler had heard. The command advised a `cancel`. It now waits for that run's end, and answers as for any ended run. Only the black box tests this.

# One run's files failed another

**Found by:** An independent test of limits.

**How it showed:** Runs that waited to commit left files, and another was killed for its scratch space.

**Cause:** An idle process kept its folder until its run ended.

**Fix:** A task's process and folder end with the task.

**Test:** `a_task_leaves_no_file_behind`.

**Cost:** 0.3 to 0.6 s for each bundle, and the time that the file takes to load. See [the decision](../python-cuts.md).

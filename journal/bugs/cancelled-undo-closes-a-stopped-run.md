# An undo that did nothing leaves a stopped run closed (open)

**Found by:** An independent test of the core.

**How it showed:** A queued rollback of a stopped run was cancelled and closed before it had settled a bundle. The run still
stood, but `resume` exited 2. No rows were lost.

**Cause:** `begin_undoing` in the scheduler closes the undone runs when the undo opens. The catalog counts an undo only from
its first settled job.

**Fix:** None was tried. Closing them later needs the scheduler to store which runs a restore undoes. And a run could then be
resumed beside a cancelled undo that can be resumed too, which the catalog would have to order. Until then, `redo` the run.

**Test:** `known_issue_a_rollback_that_was_cancelled_in_the_queue_leaves_its_run_resumable`, which is expected to fail.

**Cost:** None.

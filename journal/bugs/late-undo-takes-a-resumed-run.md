# A late undo took a run that had been resumed since

**Found by:** An independent test of the core.

**How it showed:** A proxy held a `rollback` or `restore --to` of a cancelled run. Its owner resumed the run and saw it done.
The undo then arrived, and wiped all of it.

**Cause:** An undo is ordered by its reserved number, and a resume had no place in that order.

**Fix:** Before the scheduler resumes a run, the catalog notes the last number given out. It refuses an undo of that run with
no higher one. Looking for commits since the reservation would miss a run that fails again, and refuse a program that
reserves before the run has ended. Telling the catalog afterwards could refuse an undo that was sent after the resume.

**Test:** `a_late_undo_does_not_take_a_run_that_was_resumed_even_if_it_has_failed_again`. It failed without the fix.

**Cost:** `resume` now needs an active catalog, and one write to its state.

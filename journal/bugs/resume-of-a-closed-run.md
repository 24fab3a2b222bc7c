# `resume` succeeded on a run that the catalog had closed

**Found by:** An independent test of the fixes to requests, as a lead.

**How it showed:** Only the scheduler's state had gone back, to before a `close`. `resume` exited 0, though the run could commit nothing.

**Cause:** The catalog fenced a run for its resume without looking at the run.

**Fix:** It refuses if the run is closed with bundles left. One that has settled them all can still be resumed, and so learns that it is done.

**Test:** `a_run_that_the_catalog_has_closed_is_not_resumed`. It failed without the fix.

**Cost:** None.

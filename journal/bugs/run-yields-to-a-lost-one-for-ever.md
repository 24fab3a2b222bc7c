# A run yielded for ever to one that the catalog had lost

**Found by:** An independent test of requests and restores.

**How it showed:** The catalog went back to before a run that had overtaken an older one. Resumed, the older one stayed
unresolved, even after a cancel.

**Cause:** Its commit only yields, which the catalog rejects where no newer run holds the bundle. An ask then said that the
job was open, so it was sent again.

**Fix:** A job that is open after its commit was rejected fails.

**Test:** `a_run_that_yields_to_one_which_the_catalog_has_lost_fails`. It failed without the fix.

**Cost:** None.

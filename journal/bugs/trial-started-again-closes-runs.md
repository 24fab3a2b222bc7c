# A trial's scheduler closes the original's runs once it is started again (open)

**Found by:** An independent test of [the fix for its first start](trial-closes-the-originals-runs.md). 0.4.0 has it too.

**How it showed:** A trial's `catalogs` named the original's. Its scheduler halted, but linked at its second or third start.
The original's run failed, and the original's scheduler halted. A trial's standby counts as a second start.

**Cause:** `State::lacks` and `Witness::hear` compare version numbers alone. Each start that halts adds about four versions to
the trial's state, which so passes the one that the catalog has heard of.

**Fix:** None, and none was tried. `State::descends_from` tells the two histories apart, but is not enough. Peers keep only the
highest version, and the catalog takes in the trial's before it answers. So the trial would hear its own, and the original
would still halt. The catalog would have to choose between two histories, and a wrong choice halts a sound cluster.

**Test:** `known_issue_an_older_scheduler_closes_no_run_however_often_it_is_started` is expected to fail.

**Cost:** None.

# A trial's scheduler closed the original's runs

**Found by:** An independent test of the fixes to requests.

**How it showed:** A backup was tried on another store, with `catalogs` still naming the original's. Its unfinished runs
failed. No rows were lost.

**Cause:** Only the dialling end of a link told in the handshake what it had seen. The trial's scheduler heard that its state
was old with the catalog's first reply, and by then the catalog had obeyed its `CloseOthers`.

**Fix:** The handshake's answer tells it too, so that scheduler halts before it sends any message. This needs the catalog to
have heard from the original's scheduler since it started. Otherwise nothing tells the trial from a restore. It also holds
only for [the trial's first start or two](trial-started-again-closes-runs.md).

**Test:** `an_older_scheduler_closes_no_run_of_a_catalog_that_has_seen_the_newer`. It failed without the fix.

**Cost:** One more header in the handshake.

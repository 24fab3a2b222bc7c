# A trial's scheduler closes the original's runs (open)

**Found by:** An independent test of the fixes to requests.

**How it showed:** A backup was tried on another store, with `catalogs` still naming the original's. Its unfinished runs
failed. No rows were lost.

**Cause:** The trial's scheduler sends `CloseOthers` before it halts, and the catalog obeys.

**Fix:** None yet. The catalog should first check that the scheduler's state is the one that it knows.

**Test:** None yet.

**Cost:** None.

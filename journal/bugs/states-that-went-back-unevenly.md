# Runs stay open or leave the list after an uneven restore

**Found by:** An independent test of requests and restores.

**How it showed:** One role's state went back further than the other's. A run that only the catalog has open blocks `drop`
and `publish`, and no `close` reaches it. A run that the catalog has lost leaves `runs --all` when the next one ends.

**Cause:** The scheduler never asks which runs the catalog has open, and lists closed runs by a number that the catalog gives
out again.

**Fix:** None yet. After a restore the scheduler could close each run that the catalog has open and it has not, and raise the
catalog's next number above its own. A new run over all of the open one's blocks frees its tables.

**Test:** Three in `restores.rs` whose names begin with `known_issue_`, expected to fail.

**Cost:** None.

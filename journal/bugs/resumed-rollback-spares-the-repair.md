# A rollback that a repair had passed ended done

**Found by:** An independent test of the core.

**How it showed:** A rollback was sent before a repair of its run, and committed after it. It exited 0, and the repaired
bundle kept the bad rows.

**Cause:** It left a bundle to the undo of the newer run that held it. A repair's undo was this very rollback.

**Fix:** It trusts only an undo that is newer than the holder. Otherwise the bundle fails and is marked, and a second
rollback finishes it.

**Test:** `a_rollback_that_a_repair_has_passed_is_not_done_there`.

**Cost:** None.

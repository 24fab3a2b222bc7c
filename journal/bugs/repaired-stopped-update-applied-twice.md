# A stopped update was applied twice after a repair

**Found by:** An independent test of the core.

**How it showed:** The files of a stopped update were lost and repaired. Its function was then accepted on those blocks
again.

**Cause:** The check asked whether the run in the basis had stopped, and that was now the repair.

**Fix:** It asks about the repair's origin.

**Test:** `a_stopped_update_is_not_repeated_over_its_repair`.

**Cost:** None.

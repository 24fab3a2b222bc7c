# A repair overwrote a fix that was done

**Found by:** An independent test of the core.

**How it showed:** A fix was still being checked when a repair of the buggy run was accepted. The fix committed and
exited 0, and the repair then put the buggy rows over it.

**Cause:** A repair's bundles were checked only at its open. At its commit it counted as the newer run.

**Fix:** A repair records the table's version, and fails in a bundle that has been swapped since.

**Test:** `a_repair_spares_a_fix_that_was_sent_before_it_and_accepted_after`.

**Cost:** Such a repair exits 1, and must be closed.

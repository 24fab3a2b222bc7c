# An update read half-rewritten blocks

**Found by:** An independent test of tables and undo.

**How it showed:** An unrelated update read just the blocks that a fix had left, and cleared their mark with the bug in
them.

**Cause:** Any update could read any stopped run's leftovers, and counted as replacing them.

**Fix:** An update may read only what a stopped update left, and takes the place of no whole write.

**Test:** `no_update_reads_what_a_fix_has_left`. It failed on the earlier logic.

**Cost:** None.

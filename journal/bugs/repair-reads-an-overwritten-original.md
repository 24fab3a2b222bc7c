# A copy's repair read what had been written over its original

**Found by:** A lead from an independent test of the fixes to tables' history, which a test then showed.

**How it showed:** `t` was moved aside, and its copy published. The table that was moved aside was used for other rows. A repair
of the copy read those.

**Cause:** The version that had been read was used only if the original had lost its name, or had the run's own change.

**Fix:** One rule for every original: a repair reads the rows that its run read, or their repair. It is refused for bundles that
have changed once that version has expired.

**Test:** `a_repair_does_not_read_what_was_written_over_an_original_that_was_moved_aside`. It failed without the fix.

**Cost:** A fix to the original does not reach the copy by a repair. `table` lists those blocks as stale, as before.

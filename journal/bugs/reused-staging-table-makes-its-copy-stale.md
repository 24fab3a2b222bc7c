# A second copy through the same staging table was stale at once

**Found by:** A lead from an independent test of the fixes to tables' history, which a test then showed.

**How it showed:** `t` was copied through `stage` and published, twice. The new `t` was listed as stale, because `stage` had
changed.

**Cause:** It inherited the first copy's reading of `stage`, whose only change was the second copy itself.

**Fix:** A copy does not inherit a source where that has been made again from the table that it replaces.

**Test:** `a_table_between_that_is_used_for_the_next_copy_makes_that_no_staler`. It failed without the fix.

**Cost:** A publish reads the ancestry of each source of the table that it replaces. A mark that 0.3.0 has inherited stays until
those blocks are made from other tables.

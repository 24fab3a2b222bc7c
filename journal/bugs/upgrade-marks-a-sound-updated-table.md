# An upgrade marked a sound table

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** Under 0.2.0, a function and an update were both run twice, and the first update was rolled back. After the
upgrade no run could read the table.

**Cause:** The second update was presumed to be a redo of the first.

**Fix:** That is presumed only under format 1, which allowed it, and only for some of the first one's blocks.

**Test:** `a_second_update_under_format_2_is_no_redo`. It failed without the fix.

**Cost:** None.

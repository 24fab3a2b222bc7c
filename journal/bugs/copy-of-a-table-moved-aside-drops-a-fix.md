# A copy of a table that was moved aside dropped a fix

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** The earlier `t` was read as `t_old`, or the copy also joined the present `t`. Publishing it took a fix
away.

**Cause:** A move aside is logged under the new name. And any reading of the present table excused the earlier one.

**Fix:** The logs of a table's other names count too. The earlier table is excused only where the present one was made from
it, and [no path leads past that one](copy-that-joins-both-tables-drops-a-fix.md).

**Test:** `an_earlier_table_is_known_once_it_is_moved_aside_and_beside_the_present_one`. It failed without the fix.

**Cost:** None.

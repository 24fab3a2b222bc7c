# A copy of a table that was moved twice dropped a fix

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** `t` became `t_old` and then `t_older`. A copy of it was published over the new `t`.

**Cause:** Only the logs of its present name and of those that were read were searched.

**Fix:** Each move is followed back.

**Test:** `an_earlier_table_is_known_however_often_it_was_moved`. It failed without the fix.

**Cost:** None.

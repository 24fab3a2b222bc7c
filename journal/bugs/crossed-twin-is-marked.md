# An update that an older twin had crossed left a mark

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** Two runs of one update crossed, and the older landed first. The table was right, but marked half
rewritten, and the hint asked for a third run.

**Cause:** Only a newer update could take an update's place.

**Fix:** So does one with the same function that began after it had read the table.

**Test:** `an_older_twin_leaves_no_mark`. It failed without the fix.

**Cost:** None.

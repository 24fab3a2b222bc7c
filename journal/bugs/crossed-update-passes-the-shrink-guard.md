# A crossed update passed the shrink guard

**Found by:** An independent test of tables' history.

**How it showed:** An update made rows in one bundle, which an older run had changed since. That bundle conflicted, and the
others were emptied.

**Cause:** The guard counted rows that could never land.

**Fix:** A bundle that has changed since the update read it counts on neither side.

**Test:** `rows_that_an_update_made_of_changed_ones_do_not_count`. It failed without the fix.

**Cost:** None.

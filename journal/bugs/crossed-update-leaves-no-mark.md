# An update that another had crossed left no mark

**Found by:** An independent test of the core.

**How it showed:** An update failed in one bundle, where an unrelated newer update had got there first. Nothing was
marked, and other runs read the mix.

**Cause:** Any newer update counted as finishing an older one.

**Fix:** One with another function counts only if it was sent after the older one had changed the table.

**Test:** `an_update_that_another_has_crossed_leaves_a_mark_until_it_is_run_again`.

**Cost:** Loading a history reads each update's progress.

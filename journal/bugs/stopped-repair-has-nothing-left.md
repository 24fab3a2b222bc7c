# The page said that a stopped repair had nothing left

**Found by:** An independent test of tables' history. From reading the code.

**How it showed:** For a cancelled repair of the run beneath an update, the advice was that nothing remains.

**Cause:** The update's rows are newer than the repair's, so it counted as having taken the blocks over.

**Fix:** Only runs that were sent later do.

**Test:** `the_update_that_follows_a_repair_has_not_taken_its_blocks`. It failed without the fix.

**Cost:** None.

# An upgrade in the middle of a refresh mixed two meanings unmarked

**Found by:** an independent test of upgrades.

**How it showed:** The table had rows of both releases' meanings of its SQL, and `stale` listed nothing.

**Cause:** Only a user's run recorded the meaning that it took on after an upgrade.

**Fix:** A refresh's steps record it too.

**Test:** `a_refresh_that_goes_on_under_a_new_meaning_marks_the_blocks_that_keep_the_old_one`.

**Cost:** None.

# The first refresh after an upgrade made blocks that `stale` had not listed

**Found by:** an independent test of upgrades.

**How it showed:** `stale` and `--dry-run` named one new bundle, and the refresh made the whole table again.

**Cause:** Blocks with an older meaning were listed only once a bundle with the new one had landed.

**Fix:** A plan counts the functions that it is about to replay as having the present meaning.

**Test:** `stale_lists_the_blocks_that_a_refresh_would_leave_with_an_old_meaning`.

**Cost:** None.

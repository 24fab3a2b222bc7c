# Kept totals had an old `now()`

**Found by:** An independent test of shared scans and filters.

**How it showed:** After a refresh, `SELECT DISTINCT pool, now()` had each pool twice.

**Cause:** The stamp was a key of the first stage's total, and so was in the kept rows, whose seal leaves the time out.

**Fix:** If the SQL calls the clock, the seal has the stage's own plan. A stamp that is added after the total is not in that plan, so those totals are still kept.

**Test:** `a_later_run_finds_no_range_that_holds_an_earlier_time`. It failed on the code before the fix.

**Cost:** Such a total is computed in full by each refresh.

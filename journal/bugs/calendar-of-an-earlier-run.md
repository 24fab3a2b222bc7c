# A run got an earlier run's calendar

**Found by:** An independent test of shared scans and filters.

**How it showed:** A join to a table crossed with `generate_series(start, now(), step)` lost all rows after the `now()` of a backfill in the same slot.

**Cause:** Sides were compared by their plans, in which scans are equal by name. A series has its bounds only in its provider.

**Fix:** A side's identity has the provider of each scan that is no table, and the types of its columns.

**Test:** `each_run_has_the_calendar_of_its_own_time`. It failed on the code before the fix.

**Cost:** None.

# `AT TIME ZONE` on a time without a zone gave the UTC hour

**Found by:** An independent test of SQL.

**How it showed:** 20:00 in a column without a zone stayed 20:00 in Tokyo.

**Cause:** DataFusion, like PostgreSQL, takes such a value for that zone's clock. The docs take it for UTC.

**Fix:** The two readings differ by hours and both are in use, so the form is refused, with a hint for each. UTC is
accepted, and so is a value that an `AT TIME ZONE` in the same expression made local.

**Test:** `a_time_without_a_zone_is_taken_for_no_local_clock`. It failed on the code before the fix.

**Cost:** Such SQL needs `AT TIME ZONE 'UTC'` first.

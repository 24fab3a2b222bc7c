# Seconds were read as nanoseconds

**Found by:** An independent test of SQL.

**How it showed:** `timestamp AT TIME ZONE 'UTC'` on an integer gave days in 1970.

**Cause:** These functions cast inside, or became casts after the check.

**Fix:** `arrow_cast` and `cast_to_type` become casts before any check. `AT TIME ZONE` refuses a number, and the default
of `lag` is judged as an implied cast.

**Test:** `an_implied_cast_that_would_change_a_value_is_refused`. It failed on the code before the fix.

**Cost:** None.

# Rows that depend on `now()` never went stale

**Found by:** An independent test of refresh.

**How it showed:** A calendar from `unnest` stopped growing, and a rate of `count(*)` was never computed again.

**Cause:** Any output without a column's name counted as a stamp, also in a Python function's `SOURCE`.

**Fix:** A stamp has no aggregate, window or `unnest`, and a `SOURCE` has no stamps.

**Test:** `the_time_is_an_input_unless_it_only_stamps_the_output`.

**Cost:** Such tables are made at each refresh, once their functions have been run again.

# A refresh spared a Python function whose `SOURCE` gives `now()`

**Found by:** An independent test of shared scans and filters.

**How it showed:** Ages that Python computed from that column never grew, though the table was called fresh.

**Cause:** The check took the time for an input, and the memo took it for a stamp.

**Fix:** `Planned::new` decides it for both. A stamp in one arm of a union that is sorted and limited is now an input too.

**Test:** `the_time_in_a_source_is_an_input_and_a_stamp_in_sql_is_none`. It failed on the code before the fix.

**Cost:** Such a function is computed in full by each refresh, as documented.

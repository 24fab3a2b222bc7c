# `coalesce(text, 0)` read hex digits as decimal

**Found by:** An independent test of the Trino dialect.

**How it showed:** `coalesce(substr(data, 3, 64), 0)` gave 12 for the word of 18. So did `nullif`, `greatest`, lists and their functions.

**Cause:** The planner adds that cast after the digits of casts have been checked.

**Fix:** Each function is asked which types it will give its arguments, and text that becomes a number is checked as in a written cast. So are compared lists and structs. A word without `0x` fails there.

**Test:** `a_cast_that_the_planner_adds_takes_no_hex_for_decimal`. The same wrong value showed on a cluster before the fix.

**Cost:** Text that is not known to be decimal is looked at once more before such a cast.

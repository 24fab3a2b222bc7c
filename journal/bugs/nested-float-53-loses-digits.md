# `FLOAT(53)` lost digits inside a list or a struct

**Found by:** A reading of the fix for plain casts, and an independent test of SQL.

**How it showed:** `[16777217]::FLOAT(53)[]` and `FLOAT(53) '16777217'` gave 16777216.

**Cause:** Only the outermost type of a cast was made a double.

**Fix:** Every type inside it is, and that of a typed constant.

**Test:** New cases in `a_logarithm_of_a_power_of_its_base_is_whole_and_a_wide_float_is_a_double`, and `a_run_of_0_4_0_stops_only_at_a_form_that_has_changed`.

**Cost:** None.

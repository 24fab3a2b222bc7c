# `floor(log(1000))` was 2, and `FLOAT(53)` had 24 bits

**Found by:** An independent test of SQL.

**How it showed:** As in the title, with no error.

**Cause:** DataFusion divides two natural logarithms, and ignores a float's precision.

**Fix:** Bases 10 and 2 use their own functions. A `FLOAT` of over 24 bits is a double.

**Test:** `a_logarithm_of_a_power_of_its_base_is_whole_and_a_wide_float_is_a_double`.

**Cost:** None.

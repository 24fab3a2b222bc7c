# A decimal was compared with `1e38` in doubles

**Found by:** An independent test of SQL.

**How it showed:** `v < 1e38` was false of 10^38 - 1.

**Cause:** A constant became a decimal only up to 38 digits.

**Fix:** It does up to 76, where one type holds both sides.

**Test:** `a_decimal_is_compared_exactly_with_a_constant_of_any_length`.

**Cost:** None.

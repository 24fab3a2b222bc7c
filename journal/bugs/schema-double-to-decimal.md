# A double became another decimal

**Found by:** An independent test of Python functions.

**How it showed:** 123456789.0 was stored in a decimal(38, 18) with invented digits.

**Cause:** Arrow multiplies in floating point, and casting back rounded the error away.

**Fix:** A double is converted by its shortest digits, or refused.

**Test:** `a_double_is_stored_in_a_decimal_by_its_own_digits`.

**Cost:** Each such value is printed and parsed.

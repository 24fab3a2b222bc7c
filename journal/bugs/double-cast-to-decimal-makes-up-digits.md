# A computed double gained digits as a decimal

**Found by:** An independent test of SQL.

**How it showed:** 100000.0 became 99999.999999999991611392 as a `DECIMAL(38, 18)`.

**Cause:** Arrow multiplies by a power of ten in doubles. Only constants were spared that.

**Fix:** The double is cast by way of its fewest digits, also in lists and structs. Those alone would have rounded `power(2,
64)`, which was exact, so a whole number that is not round keeps all its digits.

**Test:** `a_computed_double_becomes_a_decimal_by_its_digits`, and the witness of `FloatDigits`.

**Cost:** Such a cast formats each value. That was not timed.

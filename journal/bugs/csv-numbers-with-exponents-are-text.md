# One `9.5e-06` made a column of prices text

**Found by:** An independent test of faults reported elsewhere.

**How it showed:** `max(price)` committed the lowest price.

**Cause:** A number could have no exponent, though pandas and DuckDB write one for any double below 0.0001.

**Fix:** Exponents, `inf` and `nan` are read. Such a column is a double, or a decimal if a double would lose digits. A value beyond a float's range is refused.

**Test:** `numbers_with_exponents_are_numbers`.

**Cost:** A new column of codes that all look like `1e18` is numbers.

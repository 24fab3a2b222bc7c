# A quoted blank made a column of numbers text

**Found by:** An independent test of the connectors.

**How it showed:** In a file that quotes every field, one missing price made 9.5 the `max` of 9.5 and 10.5. So did `.5`.

**Cause:** `""` was no word for null, and a number needed a digit before its point.

**Fix:** `""` is null among numbers or times, and `.5` is a number.

**Test:** `quoted_blanks_and_bare_fractions_leave_a_column_numbers`.

**Cost:** None.

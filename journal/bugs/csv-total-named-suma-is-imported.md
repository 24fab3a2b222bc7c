# A row of totals named `Suma` was imported

**Found by:** An independent review of fixes.

**How it showed:** A lookup's sum was doubled.

**Cause:** `suma` and `soma` had been taken from the labels, for the token SOMA.

**Fix:** They are labels with a capital first letter alone.

**Test:** `a_row_that_adds_up_those_above_is_refused`

**Cost:** None.

# A computed negative start of `substr` gave the whole text

**Found by:** An independent test of SQL.

**How it showed:** `substr(input, -n)` differed from `substr(input, -40)`.

**Cause:** Only a bare literal was mended.

**Fix:** The start is mended by its value in each row. The test of the literal moved with the rule, to the dialect's
tests.

**Test:** `a_computed_argument_means_what_a_constant_does`. It failed on the code before the fix.

**Cost:** A negative constant start is now applied row by row. Not measured.

# An amount in text was rounded beside `1e18`

**Found by:** An independent test of the clients.

**How it showed:** `value > 1e18` lost the row of 10^18 + 1, and `nullif(word, 1e18)` made it null.

**Cause:** Text was compared by exact keys only beside an integer. Those keys also took all fractions between two integers for equal.

**Fix:** They are used beside a double too, and hold a fraction's digits. `nullif` compares first, and only then makes its double.

**Test:** `an_amount_is_compared_with_a_double_by_its_exact_value`. It failed on the code before the fix.

**Cost:** Such a comparison parses 256-bit numbers.

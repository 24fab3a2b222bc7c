# The new checks of digits failed sound queries

**Found by:** An independent review of the fixes, which compared them with 0.8.0.

**How it showed:** `to_uint256(coalesce(word, repeat('0', 64)))` failed on a word of hex with no letter, and `make_date(substr(day, 1, 4), ...)` on `20241001`. 0.8.0 answered both rightly. It was never released.

**Cause:** A word of zeros counted as a padded number. The parts of a date counted as pieces that may be hex.

**Fix:** Neither does.

**Test:** `a_word_of_zeros_and_the_digits_of_a_date_raise_no_doubt`.

**Cost:** None.

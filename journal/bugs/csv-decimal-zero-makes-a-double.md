# A CSV's decimal zero made its column a double

**Found by:** An independent test of the connectors.

**How it showed:** With `0E-18` among them, 0.1, 0.2 and -0.3 did not add up to zero. Besides, `+Inf` or `<NA>` made numbers text,
and so did a first version of only `NaN`.

**Cause:** Any exponent showed a double. The others were missing from their lists.

**Fix:** A trailing zero beyond the sixth place shows a decimal, if 38 digits hold the column. `+Inf` is a number, and `<NA>` a
null. A column of only `NaN` [takes its first numbers' type](csv-words-for-null-make-later-numbers-text.md).

**Test:** `a_decimal_that_is_written_with_an_exponent_stays_one`, `words_for_null_do_not_make_later_numbers_text`

**Cost:** None. `+1.5` stays text, as a telephone number must. So does `NaN` among integers that no double holds.

**Regression:** An independent review found that `0.00000000e+00` made doubles a decimal. A zero with a point and an exponent shows none.

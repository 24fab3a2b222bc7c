# A CSV's first row of words was taken for a header

The rule that is described here has been replaced by that of [csv-types.md](../csv-types.md).

**Found by:** An independent test of CSV lookups.

**How it showed:** A list without a header lost `USDC,stable`, and named its columns so.

**Cause:** Only a number, a time or hex showed a first row to be values.

**Fix:** A first import is also refused if a word of that row recurs in its column, unless that is the first column, or some word
stands above a number.

**Test:** `a_first_row_of_words_that_recur_below_it_is_no_header`

**Cost:** A first import of nothing but words splits its rows twice more. Other such files still pass:
`known_issue_a_row_of_nothing_but_words_is_taken_for_a_header`. To go by capitals would refuse `ISO,Country` above `US,America`.

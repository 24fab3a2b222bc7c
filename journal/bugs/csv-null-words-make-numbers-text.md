# A CSV's `NULL` made its numbers text

**Found by:** An independent test of lookups.

**How it showed:** With `9.5`, `10` and `NULL` in a column, `max` and orders went by the letters.

**Cause:** Only an empty field was null, but databases, R and spreadsheets write a word.

**Fix:** The usual words are null in a column whose other values are all numbers or times. In a column of text they stay text.

**Test:** `a_word_for_null_among_numbers_or_times_is_null`.

**Cost:** None.

**Not changed:** `1,10` stays text: the same bytes are a price with a decimal comma and a list of two chains, and reading the list
as 1.1 would destroy it. A row that begins with `Total` is the same bytes as a label of that name.

**Later:** An independent test found that a column of only `NULL` stayed text for good. It now has no type until it has values. One
of only `NA` is still text. Test: `a_column_of_only_nulls_takes_the_type_of_its_first_values`.

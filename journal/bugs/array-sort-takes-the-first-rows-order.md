# `array_sort` took its order from a batch's first row

- **Found by:** A review listed it, without a script.
- **How it showed:** Of 53 calls that were given a column for a usual constant, two were wrong: the direction of `array_sort`, and its place for nulls.
- **Cause:** It reads only the first value of each.
- **Fix:** With such a column it is called for each row.
- **Test:** `an_argument_that_is_a_column_counts_in_each_row_or_is_refused`.

# A column of `NA` made later numbers text

**Found by:** An independent test of CSV lookups.

**How it showed:** The `max` of 9 and 18 went by the letters, if the lookup's first version had only `NA` or `""` in that column.

**Cause:** Such a column is text, since `NA` is also a country, and later versions kept that type.

**Fix:** If its first other values are numbers or times, it takes their type, as in a first import of that file. An append is
refused, since the earlier files have text. Lookups from before 0.7.0 keep their types.

**Test:** `words_for_null_do_not_make_later_numbers_text`

**Cost:** An import that brings only numbers for a column of text reads that column until it meets other text. As with an empty
column, a reader that selects it needs a `CAST`.

**Again:** An independent review found that `9,5` still became text there. It is now refused, as in a new column.

# A CSV column without values stayed text

**Found by:** An independent test of lake imports.

**How it showed:** The `max` of 9 and 18 was 9, in a column that was empty in the lookup's first version.

**Cause:** Such a column was stored as text, which later versions keep.

**Fix:** Its file stores it without a type. Functions still see text, and the next import reads the footers to learn which columns have shown none.

**Test:** `a_column_without_values_takes_the_type_of_its_first_ones`

**Cost:** An import of a lookup with text reads at least one earlier footer.

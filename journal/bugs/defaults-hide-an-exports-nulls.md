# A default, a window or Python hid another export's nulls

**Found by:** The author of the comparison of moves, who listed it as left.

**How it showed:** A move to an export with equal counts and nulls passed behind `coalesce(v, 0)`, a renamed column, a window or
Python.

**Cause:** Those columns were compared only for new nulls, since the order of rows can change them.

**Fix:** Workers compare their values too, less what order can change: floats by each block's sum, lists and text by their sorted
bytes, and each column by itself. A role records whether a null may have become a value, and only a column that would show it may
be corrected. A dropped column counts as renamed if a new one has some of its values, and nulls for the rest.

**Test:** The three `..._hides_no_nulls_of_another_export`.

**Cost:** A move to an export that nothing vouches for is refused if it corrects such a column, or if `any_value` or `lag` without
an order picks other values.

**Left:** A change of under a millionth of a bundle's largest sum of doubles. Timestamps in such columns, which may be the run's
own. A bundle or total to which the new export also adds blocks, whose values must change. An edit that comes with the move, which
two sound steps reach too.

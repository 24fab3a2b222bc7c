# An `IN` that was correlated by the block could not spill

**Found by:** An independent test of the core.

**How it showed:** `x NOT IN (SELECT ... WHERE y.block_number = x.block_number)` failed for memory on a block of 1.2 million rows, though the manual says that it spills.

**Cause:** The first try divides such a join only by its correlation, and one block is one key. The second made a plain join only of an `IN` without any.

**Fix:** The second try counts the list's rows and nulls for each value of the correlation, and joins those to the plain join's rows.

**Test:** `in_spills_though_most_rows_have_one_value_of_its_correlation`

**Cost:** One more sort in that try. A correlation by doubles or nested values still needs each key's rows to fit.

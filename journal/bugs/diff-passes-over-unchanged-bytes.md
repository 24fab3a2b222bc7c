# A diff passed over bundles whose bytes stayed

**Found by:** An independent test of histories.

**How it showed:** It missed a change from `to_uint256` to `to_int256`, and old rows that failed the table's check.

**Cause:** An equal digest ended the comparison, unless the diff brought checks of its own.

**Fix:** Such a bundle is read if any check binds the run or a word changes its sign. A word with its top bit set then counts as changed.

**Test:** `the_same_bytes_as_another_number_are_a_change` and `unchanged_rows_are_held_to_the_tables_checks`.

**Cost:** A diff of a table with checks reads its unchanged bundles.

# An edit or a longer export hid a new export's missing values

**Found by:** An independent review of the guard on replacing rows, and the oracle.

**How it showed:** A table moved to an export with equal counts and some nulls. With a new filter it lost 500 of 4,000 rows, also
below a table that was made anew. A longer export of zeros lowered a sum. Another dataset with one row in each block replaced all
rows.

**Cause:** Only the output was compared. Once the function or the input's length changes, the output may differ for good reasons,
so only new nulls in it counted.

**Fix:** The exports themselves are [compared](../comparing-exports.md). If the new one lacks a value that was read of the old,
the table must keep all that it has. The same fact clears a fuller export, whose totals may now rise, and took the place of two
thresholds on counts.

**Test:** `imports/incomplete/moves.rs`, and the oracle's `an_edit_does_not_move_to_another_dataset_with_the_same_counts`.

**Cost:** An import decodes every value once. A move to an export with corrected values, together with an edit or a growing total,
needs `import --blocks`: those are the bytes of an export with zeros for missing values.

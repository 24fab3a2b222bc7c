# An overlap with nulls erased values

What this says of imports is replaced by [An import keeps its rows](../import-keeps-its-rows.md).

**Found by:** An independent review of the fixes for reorgs.

**How it showed:** A `--from-block` overlap had equal counts and a null column. The refresh took those values from the table.

**Cause:** A retraction lifts every guard, and the import compared only counts and column names.

**Fix:** Workers count each column's values in the blocks that both versions have. The import is refused if a block loses any, and
keeps its hash or comes before the first that changes in another way.

If an old file was overwritten in place, those blocks may have no more nulls than the census has recorded for their whole bundle.
A review found that a first version also counted the nulls of further rows, columns and fields, and so refused daily jobs.

**Tried:** Asking for a column that tells blocks apart. An overlap of one block has none, and took nulls. An independent review found that a first version
missed nulls in fields and in a sole column, and refused a fork whose null stood beside new values: `nulls_count_in_a_sole_column_and_in_fields_but_not_beside_new_values`.

**Test:** `blocks_that_show_no_reorg_keep_their_values`, and `imports/retractions/overlaps.rs`.

**Cost:** The overlap is read again. Without hashes, a fork whose first block differs only by nulls needs `--replace`: it is the
same bytes as a spoilt export. So does one that adds nulls to an overwritten file before any count changes.

**Left:** In an overwritten file, the nulls of orphaned blocks can hide as many new ones:
`known_issue_the_nulls_of_orphaned_blocks_hide_none_of_an_overwritten_file`. A count for each column and block would show them, at many times a census's size.
A bundle from before 0.7.0, or of over 200 columns, has no count.

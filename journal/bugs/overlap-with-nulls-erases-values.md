# An overlap with nulls erased values

**Found by:** An independent review of the fixes for reorgs.

**How it showed:** A `--from-block` overlap had equal counts and a null column. The refresh took those values from the table.

**Cause:** A retraction lifts every guard, and the import compared only counts and column names.

**Fix:** Workers count each column's values in the blocks that both versions have. The import is refused if a block loses any, and
keeps its hash or comes before the first that changes in another way.

**Tried:** Refusing also where every column is constant. Nothing then shows that the rows are the same, and a fork of a
one-column list was refused. An independent review found that a first version missed nulls in fields and in a sole column, and
refused a fork whose null stood beside new values: `nulls_count_in_a_sole_column_and_in_fields_but_not_beside_new_values`.

**Test:** `blocks_that_show_no_reorg_keep_their_values`.

**Cost:** The overlap is read again. Without hashes, a fork whose first block differs only by nulls needs `--replace`: it is the
same bytes as a spoilt export. The old values of a file that was overwritten in place are gone, and cannot be counted.

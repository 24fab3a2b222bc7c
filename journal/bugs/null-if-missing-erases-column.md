# `--null-if-missing` erased a column

**Found by:** An independent test of tables and undo.

**How it showed:** The `redo` that `verify` printed was run without its `--blocks`, and nulled the column in the bundles
that had it.

**Cause:** The column was waived for the whole run.

**Fix:** The catalog refuses the open if the maker of any of its bundles wrote that column. A repair is instead held to
the very rows that `verify` saw.

**Test:** `a_column_is_left_null_only_where_the_rows_lack_it`. It failed on the earlier logic.

**Cost:** The open scans the run's bundles.

# The command for a half-repaired bundle was refused

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** The refusal of an update between two repairs printed the next repair. That was refused if a column had
been added since.

**Cause:** It lacked `--null-if-missing`.

**Fix:** It names those columns.

**Test:** `the_printed_repairs_finish_for_updates_that_add_a_column_or_drop_most_rows`. It failed without the fix.

**Cost:** None.

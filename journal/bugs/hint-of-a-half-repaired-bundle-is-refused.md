# The command for a half-repaired bundle was refused

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** The refusal of an update between two repairs printed the next repair. That was refused if a column had
been added since.

**Cause:** It lacked `--null-if-missing`.

**Fix:** It names those columns.

**Test:** `the_way_on_from_a_half_repaired_bundle_names_the_columns_that_were_added_since`. It failed without the fix.

**Cost:** None.

# A redo judged its sources by versions

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A redo was refused on rows that never had its change, as after a rollback. Another applied its change
twice, because the rerun that it repeated had read other rows than the first run. The last repair of an updated bundle was
refused.

**Cause:** Any reading of the run's table from its first commit on counted as having its change, and no earlier one did
unless the inputs were equal.

**Fix:** An ancestry records the runs whose rows were read. They are followed through the table's own history, and count if
they have the same origin, or the same function and were not behind the run already. A repair's own table was checked by the
repair before it.

**Test:** `a_redo_may_read_rows_that_came_from_its_table_without_its_change` and
`a_rerun_has_the_change_of_its_function_whatever_it_read`. Both failed without the fix.

**Cost:** None.

# A run into a dropped table's name made the catalog panic

**Found by:** The oracle, at seed 97002969.

**How it showed:** "the catalog's state lacks table", if the run's source had been made from the dropped table and an import behind it had changed.

**Cause:** The open stored the new table's name before its record. In between, a check of the source looked that name up.

**Fix:** Both are stored together.

**Test:** The oracle's `a_new_table_may_take_the_name_of_a_dropped_one_behind_its_source`.

**Cost:** None.

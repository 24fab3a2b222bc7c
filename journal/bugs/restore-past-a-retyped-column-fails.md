# A restore past a retyped column failed in every bundle

**Found by:** An independent test of the core.

**How it showed:** A column was added, rolled back, and added with another type. `restore --to` the first run was
accepted, and could never finish.

**Cause:** An undo's open did not hold the columns of the rows that are due against the table's.

**Fix:** It does, and is refused with the way on: roll back the runs that wrote the column, which takes it away. A table
cannot have both types while its bundles are swapped one by one.

**Test:** `a_restore_to_a_column_that_has_another_type_now_is_refused_until_that_has_gone`.

**Cost:** None.

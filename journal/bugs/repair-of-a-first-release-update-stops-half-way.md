# The repair of an update of 0.1.0 stopped half way

**Found by:** An independent test of upgrades.

**How it showed:** Its table had been renamed, or it had added a column beside `*`. The second of `verify`'s commands was refused,
and left the bundle without the update.

**Cause:** What a run of format 1 read was presumed only for other tables, under their present names, and with the columns that
later runs added as they opened.

**Fix:** Its own table is presumed too, with the columns that the run before it had. A name that none of its sources has now means
the one source that has lost its own.

**Test:** `the_repair_of_an_update_of_format_1_finds_its_table_renamed_and_without_the_columns_it_added`. It failed without the
fix.

**Cost:** None. If two of its sources were renamed, nothing says which was which, and the names are read as they are now.

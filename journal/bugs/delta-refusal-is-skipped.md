# A partition of a Delta table was not refused

Found by an independent test of imports. One partition's folder was imported, with rows that the table had deleted. So
was an Iceberg table's `data` folder.

**Cause.** Only paths below the location were searched for a table's log.

**Fix.** Every folder above each chosen file is.

**Test.** `no_part_of_a_table_is_imported_unless_it_was_only_appended_to`. It fails on 0.2.0.

**Cost.** Two listings for each folder that is no partition.

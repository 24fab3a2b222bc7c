# An Iceberg table's `data` folder was imported

Found by an independent test of the clients. Rows that the table had deleted came back.

**Cause.** Only paths below the location were searched for a table's log, and this one lies beside it.

**Fix.** For each folder named `data` above a chosen file, the import looks for `metadata/*.metadata.json` beside it.

**Test.** `no_part_of_a_table_is_imported_unless_it_was_only_appended_to`. On 0.2.0 it already fails at an earlier case
than this one.

**Cost.** One listing for each such folder.

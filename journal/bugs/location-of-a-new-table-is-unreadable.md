# The location of a table with no commit could not be read

- **Found by:** An independent test of tables.
- **How it showed:** A table's first run had failed. `table` printed a location at which there was no metadata.
- **Cause:** None was written for a table at version 0, unless a reader loaded it through the catalog.
- **Fix:** `table` has it written, as for any other version.
- **Test:** `the_location_of_a_table_with_no_commit_has_metadata`.
- **Cost:** Two PUTs.

# A table's location lagged a run that was done

- **Found by:** An independent test of the store.
- **How it showed:** A run exited 0 and the cluster was stopped. A reader by location got the rows from before it.
- **Cause:** The metadata was written after the run was reported done.
- **Fix:** The command asks the catalog for the table before it exits, which waits for the metadata.
- **Test:** `store_policy::cut_off::a_location_has_a_runs_rows_once_the_command_has_exited`. It was not run without the
  fix. The first script passes.
- **Cost:** The command waits for about four more PUTs. A caller over HTTP has to ask for the table itself.

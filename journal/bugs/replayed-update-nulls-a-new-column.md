# A replayed update left a new column null

- **Found by:** An independent test of refresh.
- **How it showed:** After a refresh, a column was null in just the bundles that had a `SELECT *` update.
- **Cause:** An update was shown only columns that the step before had gained since its own submit, and only if it was SQL.
- **Fix:** SQL is shown every column that the step before makes. A Python update that never saw one blocks its table, since only rows would show whether it passes that on.
- **Test:** `an_update_passes_on_the_column_of_a_run_that_is_put_back_beneath_it` and `a_python_update_is_not_replayed_without_a_column_that_its_table_has_gained`
- **Cost:** Such a Python update has to be run again.

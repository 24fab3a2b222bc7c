# A resume wrote a table that its analyst may not write

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** Her run stopped, a refresh made the rest, and the table was published. Her resume changed its rows and ended its checks.
- **Cause:** The resume was checked against the name at the submit. A publish does not wait for a run whose bundles a refresh has made, though its commits could land there.
- **Fix:** A resume needs the right to the table's present name. After a publish or drop, such a run's commits are superseded by the refresh's rows, so no publish is newly refused.
- **Test:** `a_run_that_a_refresh_has_finished_changes_no_table_that_is_published_since`

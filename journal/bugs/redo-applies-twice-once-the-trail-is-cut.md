# A redo applied a change twice once its trail was cut

**Found by:** An independent test of tables' history.

**How it showed:** An update's rows were copied out and written back, or a table between was purged. `redo` exited 0.

**Cause:** The search for a run's own rows among its sources stopped at a purged table, and was skipped for updates.

**Fix:** Each run records the [ancestry](../ancestry.md) of what it reads. A redo is checked against that at its open, bundle
by bundle.

**Test:** `an_update_is_not_redone_on_its_rows_that_were_copied_out_and_back` and
`a_redo_does_not_read_its_change_after_the_tables_between_are_purged`. Both failed without the fix.

**Cost:** None.

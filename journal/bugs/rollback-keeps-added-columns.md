# A rollback kept the added columns

**Found by:** An independent test of tables and undo.

**How it showed:** A wrong fix added a column and was rolled back. The table's daily function was refused from then on.

**Cause:** Nothing took a column out.

**Fix:** When an undo finishes, each added column that no bundle's maker wrote leaves the schema. It comes back under
the same field ID with rows that have it.

**Test:** `an_undo_takes_back_the_columns_that_no_bundle_has_and_its_own_undo_returns_them`. It failed on the earlier
logic.

**Cost:** An undo scans the table's bundles when it finishes. A query that names the column is refused afterwards, where
it gave nulls.

# An undo brings back rows that fail a table's inherited checks

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A table passed its predecessor's checks at its publish. `restore --to` then brought back a draft's rows, and `table` still listed the checks.
- **Cause:** A publish checks only the present rows, and an undo reads none.
- **Fix:** If an undo goes back behind a publish that handed checks on, workers check the rows that it would bring back, before it is recorded.
- **Test:** `an_undo_leaves_no_rows_that_fail_the_checks_which_a_table_has_inherited`
- **Cost:** Such an undo needs a worker. With a unique hash, that reads the whole table as one group.

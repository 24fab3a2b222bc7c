# An undo brings back rows that fail a table's inherited checks

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A table passed its predecessor's checks at its publish. `restore --to` then brought back a draft's rows, and `table` still listed the checks.
- **Cause:** A publish checks only the present rows, and an undo reads none.
- **Fix:** Open, and not yet tried. Workers would have to check the files that an undo brings back, before it opens.
- **Test:** `known_issue_an_undo_leaves_no_rows_that_fail_the_checks_which_a_table_has_inherited`

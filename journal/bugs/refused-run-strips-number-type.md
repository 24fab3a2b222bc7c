# A refused run took a number type away

**Found by:** An independent test of tables and undo.

**How it showed:** A run failed for shrinking. A 256-bit column had lost its type, so `sum` was refused and `max` wrong.

**Cause:** Types were dropped when a run opened.

**Fix:** An open only reserves field IDs. Columns and number types change in the swap of the rows that call for it.

**Test:** `a_run_that_commits_nothing_changes_no_column`. It failed on the earlier logic.

**Cost:** Each swap compares its run's columns with the table's.

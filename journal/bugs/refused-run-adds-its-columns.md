# A refused run added its columns

**Found by:** An independent test of tables and undo.

**How it showed:** A run with `--evolve-schema` failed for shrinking. Its columns stayed, and the table's own function
was refused.

**Cause:** Columns were added when a run opened.

**Fix:** An open only reserves field IDs. Columns and number types change in the swap of the rows that call for it.

**Test:** `a_run_that_commits_nothing_changes_no_column`. It failed on the earlier logic.

**Cost:** Of two runs that add one name with different types, the second fails at its commit, and not at its submit.

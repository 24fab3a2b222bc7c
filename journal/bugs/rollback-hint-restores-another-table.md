# A rollback's hint restored another table

**Found by:** An independent test of tables and undo.

**How it showed:** A run's table had been published, so its rollback was refused. The hint brought back an unrelated
dropped table.

**Cause:** It always named the run's own table, and a publish is logged under the new name.

**Fix:** The hint names a restore only if that would give this very table its name back.

**Test:** `a_refused_rollback_names_only_a_restore_that_brings_its_table_back`. It failed on the earlier logic.

**Cost:** None.

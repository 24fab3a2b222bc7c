# An undone publish lifted the shrink guard

**Found by:** An independent test of tables and undo.

**How it showed:** A table was published over and restored during a run with a typo, which then emptied it.

**Cause:** A replaced table counted as having no rows, which lifted the guard for good.

**Fix:** `publish` refuses while a run could still write the table that it would replace. Nothing is superseded by a
publish any more.

**Test:** `no_table_is_published_over_while_a_run_or_a_rollback_could_still_write_it`. It failed on the earlier logic.

**Cost:** A run on the old table must end, or be closed, before the publish.

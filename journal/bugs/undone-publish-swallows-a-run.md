# An undone publish swallowed a run

**Found by:** An independent test of tables and undo.

**How it showed:** A fix ended done while its table was published over. After `restore` the table lacked it, with no
sign.

**Cause:** Its jobs were recorded as superseded by the publish, for good.

**Fix:** `publish` refuses while a run could still write the table that it would replace. Nothing is superseded by a
publish any more.

**Test:** `no_table_is_published_over_while_a_run_or_a_rollback_could_still_write_it`. It failed on the earlier logic.

**Cost:** A run on the old table must end, or be closed, before the publish.

# A redo applied an update twice

**Found by:** An independent test of tables and undo.

**How it showed:** After a rollback and a redo, a failed rollback, or a published copy, `redo` applied an update again.

**Cause:** The command looked only at the named run's own commits, and stood down if it counted as undone.

**Fix:** A redo names its origin. The catalog refuses it where the basis holds that run, another redo of it or the same
function, and on any other table than the one that the run updated.

**Test:** `an_update_is_redone_only_where_its_change_is_not_in_the_rows`. It failed on the earlier logic.

**Cost:** The open of an update or a redo scans its bundles once more.

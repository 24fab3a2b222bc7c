# A cancelled rollback still counted

**Found by:** An independent test of tables and undo.

**How it showed:** A queued rollback was cancelled and closed. Rolling back a later run then threw away the rows of the
run that it had named.

**Cause:** A rollback counted from its open, however it ended.

**Fix:** An undo counts once it has settled a job, and before that only for its own jobs. That also covers one that is
cancelled and not closed.

**Test:** `an_undo_that_has_settled_nothing_counts_for_nothing_closed_or_not`. It failed on the earlier logic.

**Cost:** Loading a table's history reads one more record for each undo.

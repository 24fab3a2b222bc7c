# A late rollback was done, and its rows stayed

**Found by:** An independent test of tables and undo.

**How it showed:** Of three rollbacks, one arrived late. All ended done, and the rows of its run stayed.

**Cause:** It was superseded if any later undo covered the bundle, even one that had ended.

**Fix:** It is superseded only if the bundle has the rows that are due, or a newer run wrote it whole. Otherwise it
fails there.

**Test:** `a_late_rollback_is_not_done_where_its_runs_rows_stay`. It failed on the earlier logic.

**Cost:** A late rollback may fail where a later one would have mended the bundle. Repeating it works.

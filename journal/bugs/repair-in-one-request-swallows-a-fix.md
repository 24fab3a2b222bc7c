# A repair swallowed a fix whose commit came in the same request

**Found by:** An independent test of the core.

**How it showed:** A fix was sent before a repair and accepted after it. After a restart of the catalog, both commits came in one request, the repair's first.
The fix was superseded and ended as done, and the table kept its bug with no mark.

**Cause:** A table's history was loaded only if a repair had held the bundle before the request. Without it, any newer run supersedes.

**Fix:** It is also loaded for each repair in the request, as for updates and undos.

**Test:** `a_run_that_arrives_after_a_repair_of_older_rows_is_not_done_there`. Its second half failed without the fix.

**Cost:** A repair's commits read their table's history.

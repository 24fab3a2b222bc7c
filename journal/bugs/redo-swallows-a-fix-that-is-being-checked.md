# A redo swallowed a fix that was still being checked

**Found by:** An independent test of the core.

**How it showed:** A Python fix was loading its dependencies when the buggy run was redone. Both exited 0, the fix was superseded, and the table kept its
bug with no mark.

**Cause:** A redo spares only the runs that are open when it opens. The fix had reserved an earlier place, and opened later.

**Fix:** Such a run is refused at its open, and told to be submitted again, as after a restore. The redo cannot be refused in its place, since a
reservation names no table. A redo into another table records its origin for this.

**Test:** `a_fix_that_arrives_after_a_redo_of_older_rows_is_not_superseded_by_it` and
`a_fix_that_arrives_after_a_redo_into_another_table_is_not_superseded_by_it`. Both failed without the fix.

**Cost:** The fix has to be sent twice.

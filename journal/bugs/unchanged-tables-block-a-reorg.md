# Tables that had not been made again blocked a reorg

**Found by:** An independent test of refresh.

**How it showed:** After two reorgs, a join to a table that neither changed was refused as an earlier fork. After a move to an
equal export, the tables below could not follow that export's reorg.

**Cause:** A bundle whose input has the same rows is not made again, and keeps the provenance of the old fork or import.

**Fix:** A source of which nothing is stale counts as on its imports' present fork. An import's retraction also counts for the one
that it has replaced, where it had that one's counts and hashes.

**Test:** `a_table_that_reorgs_leave_unchanged_is_on_the_present_fork` and
`tables_below_a_move_to_an_equal_export_follow_its_reorg`.

**Cost:** Without hashes, one row in every block does not show two exports to be equal.

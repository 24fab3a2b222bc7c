# A sound table of 0.2.0 could not be updated

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** A table had been filled from successive imports, of which the first had expired. Every run from it into a table
with rows was refused, and so was the `redo` that should lift that. After a first fix, the same held for a table whose raw files
had been deleted, and an unfinished update failed at the upgrade.

**Cause:** Blocks whose files had expired unchecked were doubted, also where the source no longer has such blocks, so that no run
could settle them. And a table's doubts counted against its own updates, and against the tables that had been made from it.

**Fix:** Blocks that the source no longer has are not doubted, as for a source that was dropped. An update is held only to the
doubts of its other sources, where it was not made from those alone. Lost files do not count against a target that was made from
just the same ones, through whatever tables. A run into [any other table](lost-files-keep-a-table-unsure.md) is still refused, and the
refusal names the way on.

**Test:** `a_table_whose_source_no_longer_has_its_blocks_can_be_updated` and
`a_table_whose_files_are_gone_can_be_updated_and_so_can_those_that_were_made_from_it`.
`lost_files_do_not_replace_the_rows_of_other_lost_files` holds the limit.

**Cost:** A hole in an import of which nothing is left is not known. Each commit of such a run reads its sources' records for that
bundle.

# 0.1.0 forgot what became of a table that it purged

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A reader knew its source by a staging name. 0.1.0 published, replaced and purged that table. After the upgrade, the reader's refresh is blocked for lack of it.
- **Cause:** 0.1.0 logged no publishes, so the migration of successors has nothing to go by once the table's own record is purged.
- **Fix:** Open. The refresh changes nothing, and a run with the source's present name ends the block.
- **Test:** `known_issue_a_reader_follows_the_successor_of_a_table_that_format_1_purged`

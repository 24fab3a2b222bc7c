# A redo applied its change twice, by way of a table that was read whole

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A total was scaled into a staging table and copied back. A redo of the first step scaled it again.
- **Cause:** An ancestry goes by the bundle, so it ends at each table that is read whole.
- **Fix:** The guard also follows the ancestry that runs have recorded for such tables, both for the redo and for its origin. A copy of a total makes no change, like any other copy.
- **Test:** `a_redo_finds_its_change_behind_tables_that_were_read_whole`

# A reader kept the rows of a publish that was undone

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** After `restore`, a reader that knew its source by a staging name kept the bad rows, and showed as fresh.
- **Cause:** Staleness followed the table that the last refresh had read, and the recipe the one that its run had read.
- **Fix:** A refreshed bundle is stale where those two lead to different rows.
- **Test:** `a_reader_follows_the_restore_of_a_source_that_it_knows_by_an_earlier_name`

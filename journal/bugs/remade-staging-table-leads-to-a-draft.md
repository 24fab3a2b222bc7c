# A reader of a remade staging table was refreshed from a draft

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A source was dropped, made again and published. A later draft took its staging name, and the reader was refreshed from that.
- **Cause:** A dropped table's successor was whatever had its name on the day of the refresh.
- **Fix:** Drops and publishes are kept in order. The successor is the first table that a publish took from that name after the drop, unless that was undone. An upgrade takes the order from the names' logs.
- **Test:** `a_reader_follows_the_publish_of_a_source_that_was_dropped_and_made_again`

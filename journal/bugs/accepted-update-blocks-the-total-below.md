# An accepted update blocked the total below it

- **Found by:** An independent test of the import guards.
- **How it showed:** After an update that joined `blocks` again, each refresh of a total failed: "`blocks` may have a gap".
- **Cause:** The total was judged for the new join as well, and its rows move.
- **Fix:** That join is judged only in the table that makes it.
- **Test:** `a_total_follows_an_update_that_has_read_an_import_once_more`

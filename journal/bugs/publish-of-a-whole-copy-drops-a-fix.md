# A copy that read its original whole was published over a later fix

- **Found by:** An independent test of publishes and refreshes.
- **How it showed:** A total was copied and then fixed. The publish of the copy took the fix away.
- **Cause:** An ancestry follows only the tables that are read by the bundle.
- **Fix:** The publish also judges the recorded ancestry of each table that was read whole, through any tables between.
- **Test:** `a_publish_drops_no_fix_of_a_table_that_was_read_whole`

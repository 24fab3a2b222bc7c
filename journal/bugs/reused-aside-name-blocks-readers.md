# A name that a source was dropped under stayed tied to its readers

**Found by:** An independent review of the new rule of claims.

**How it showed:** A source was moved to `old`, replaced and dropped. An unrelated `old` then blocked its readers.

**Cause:** Whatever had a dropped table's last name was its successor.

**Fix:** Not for readers of an earlier name to which another table has been published since. The logs of edits tell. Where a run took that name instead, the commands are those of a draft under a staging name, and the table is still blocked.

**Test:** `the_name_under_which_a_replaced_source_was_dropped_is_free_for_any_table`.

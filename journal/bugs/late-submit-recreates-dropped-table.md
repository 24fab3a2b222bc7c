# A late submit made a dropped table again

**Found by:** An independent test of tables and undo.

**How it showed:** An HTTP submit with no `seq` was held up across a drop. It made the table again, which blocked
`restore`.

**Cause:** The check of such submits was skipped for a free name.

**Fix:** It is refused for a free name that a table has had.

**Test:** `a_submit_with_no_number_does_not_make_a_dropped_table_again`. It failed on the earlier logic.

**Cost:** A program that drops a table and makes it again must reserve a `seq`.

# A spent publish hid an earlier drop

**Found by:** An independent test of tables and undo.

**How it showed:** After a drop, another table was published under the name and moved aside. `restore` found nothing to
undo.

**Cause:** That publish stayed last in the name's log, and could not be undone.

**Fix:** A restore of a free name passes over publishes that replaced nothing.

**Test:** `a_publish_whose_table_has_moved_on_hides_no_earlier_drop`. It failed on the earlier logic.

**Cost:** None.

# A copy that had replaced its source could not be repaired

**Found by:** A review of the table's history.

**How it showed:** A table was converted and published over its source, and lost a file. The repair that `verify`
printed was refused.

**Cause:** No run could read a table that had lost its name, though it is kept for the retention time.

**Fix:** Such a repair reads the retained original. **Still open** once that has expired: its files and the records of
its runs are gone. Keeping it for as long as the copy lives would double the table for good, which is what retention is
there to end.

**Test:** `a_copy_is_repaired_from_the_original_that_it_has_replaced`, and
`known_issue_a_copy_is_repaired_after_its_original_has_expired` for the rest.

**Cost:** The original is not purged while a repair reads it.

# The rows that were made from an unreadable file could be erased

**Found by:** A review of the fix for files that are away at an upgrade.

**How it showed:** While one file of an older source could not be read, a run from another source with a hole in those blocks could
replace the rows of a table that was made from that file.

**Cause:** The survey recorded such a file as it did a hole. A table counts as having no rows where its source has a hole.

**Fix:** [A survey records which blocks it has not seen](../older-sources.md), and no table counts as having no rows in those.

**Test:** `a_table_made_from_a_file_that_cannot_be_read_keeps_its_rows_until_that_file_shows_its_holes`.

**Cost:** None.

# A second copy was published over a fix

**Found by:** An independent test of the core.

**How it showed:** Two copies of a table were made. One was published, and the table was fixed. Publishing the other
exited 0, dropped the fix, and erased its own stale mark.

**Cause:** `publish` looked only for the table that has the name now among a copy's sources.

**Fix:** A copy of an earlier bearer of the name is refused. If the present one is dropped or moved aside first, the
copy stays marked.

**Test:** `a_copy_of_an_earlier_table_is_not_published_over_its_successor_unmarked`.

**Cost:** None.

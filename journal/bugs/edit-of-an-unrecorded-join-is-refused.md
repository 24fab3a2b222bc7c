# The first edit of an unrecorded inner join was refused (partly open)

**Found by:** An independent review of the guard on replacing rows.

**How it showed:** Python or an earlier release had joined a source that is unsure of some blocks. SQL with the same join and other values failed.

**Cause:** No record says whether the old join was an inner one, so every value had to stay.

**Fix:** The table shows it. If it has no rows where the source is unsure, and the function has no totals, it need only keep as many rows in each block.

**Test:** `a_table_without_rows_in_the_hole_shows_that_its_join_was_an_inner_one`.

**Cost:** None.

**Left:** Totals, windows and sources that are read whole, whose rows need not stand under the blocks that they count. And an edit that also drops rows.
See `known_issue_an_inner_join_in_python_may_become_a_total`.

# A table below a move counted as following its old import

**Found by:** An independent review.

**How it showed:** A source moved to an equal export, and the old import then took a reorg, or was mended. A join of that to the source's
copy mixed forks, or erased the mended rows.

**Cause:** A table that was not stale counted as made from the present state of each import that it names.

**Fix:** That holds only for the imports that it still follows.

**Test:** `a_table_below_a_move_is_not_on_the_new_fork_of_the_import_that_it_has_left`.

**Cost:** If both exports take a reorg that changes none of the copy's rows, its joins wait until it is run again:
`known_issue_a_filter_below_a_move_follows_a_reorg_of_both_exports`.

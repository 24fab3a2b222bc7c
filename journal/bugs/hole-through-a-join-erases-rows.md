# A hole that came through a join erased rows

**Found by:** An independent test of the fixes to joins. No release had it.

**How it showed:** A staging table joined a source that had a new hole with a sound one. A run from it into a sparse join's table
erased 100 of 4,000 rows. So did publishing such a table. 0.4.0 refused both.

**Cause:** Tables had begun to pass on that some import behind them was sure. A source with that mark never counted as lacking rows.

**Fix:** As in 0.4.0, blocks count if the target's run had a source that was sure of them, and no source is now.
`publish` asks the same rule. A
[new doubt](doubt-moves-to-a-joins-other-source.md) counts through any tables between.

**Test:** `a_hole_that_came_through_a_join_erases_no_rows_of_a_sparse_join` and
`a_sparse_join_is_replaced_by_the_same_join_and_not_by_a_hole`.

**Cost:** As in 0.4.0, the copy of a sparse join does not replace rows that such a join wrote itself.

# A redo, rerun or reorg moved rows beyond their table's end

**Found by:** an independent test of refresh.

**How it showed:** After an append, a `redo` of latest balances, or a rerun with the old `--blocks`, deleted each holder who was
active in the new bundle. So did a refresh after one arm of a union had a reorg that reached into the next bundle.

**Cause:** The guard watched only refreshes, and passed over retracted blocks, though a total there also counts blocks that still
stand.

**Fix:** It watches every run of the function that made the held rows, in all blocks. A plan that shows that its rows stay in
their blocks is recorded as such, and is exempt.

**Test:** In `stages::unfinished`, `a_rerun_moves_no_rows_beyond_its_tables_end`, `a_reorg_moves_no_rows_beyond_a_lagging_source`
and `rows_that_a_window_chooses_can_move_too`.

**Cost:** Format 7 has two more optional flags. After such a reorg, the table waits for its lagging source.

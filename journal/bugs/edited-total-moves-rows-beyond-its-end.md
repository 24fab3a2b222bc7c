# An edit, or a join to a total, moved rows beyond its table's end

- **Found by:** Independent reviews of the guard of moved rows. The lag within a bundle showed while this was fixed.
- **How it showed:** After an append, an edited total with `--blocks` lost each key whose latest row lay later. So did a join to a table of latest blocks while a source lagged, and a join to its own total if the lag lay within one bundle. Meanwhile a running sum with a `LEFT JOIN`, and first sightings, could lose no rows at all.
- **Cause:** The guard watched only reruns of one function that read its own source whole, and only whole bundles. One flag for the plan said whether rows stay.
- **Fix:** Each column records its drift: fixed, falling, unknown or moving. The plan also records whether it equates a block or timestamp with a table that it reads whole. Edits are watched too, and a lag is measured in blocks, for rows that any table behind the join moves.
- **Test:** In `stages::unfinished`: `an_edited_total_moves_no_rows_beyond_its_end`, `rows_that_another_table_moves_wait_for_a_lagging_source`, `moving_rows_wait_for_a_source_that_lags_within_a_bundle` and `a_fix_that_drops_rows_reaches_first_sightings_and_an_outer_joins_running_sum`.
- **Cost:** Such a join waits for its lagging source, and such an edit needs `--allow-shrink` to drop rows. A join by a latest hash or serial number is not watched, since it looks like any filter by a total.

# A `WITH` that is read twice took two as-of prices

- **Found by:** An independent test of SQL.
- **How it showed:** With several swaps in a block, shares of the total did not add up to 1.
- **Cause:** An index keeps the least of the rows of one time, and DataFusion's join the last that it is given.
- **Fix:** In such a `WITH`, a window first leaves one row for each key and time. That costs a sort of the prices: with twelve million, a run took 47 s against 25 s, once each on a loaded machine.
- **Test:** `an_as_of_join_picks_one_of_its_ties_in_each_use`.

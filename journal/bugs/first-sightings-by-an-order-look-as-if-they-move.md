# First sightings by an order looked as if they moved on

- **Found by:** A review of the guard of moved rows.
- **How it showed:** With `--blocks`, a fix that dropped rows could not reach first sightings by `QUALIFY` or `DISTINCT ON`.
- **Cause:** Any rank or first value counted as one that later blocks can change.
- **Fix:** One that is ordered by the rising block or block time, and looks no further than its row, counts as a `min` does.
- **Test:** `a_fix_that_drops_rows_reaches_first_sightings_by_an_order`.

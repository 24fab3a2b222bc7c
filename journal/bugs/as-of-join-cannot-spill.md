# An as-of join under a total could not spill

- **Found by:** An independent test of models.
- **How it showed:** A total over six million prices failed for want of memory.
- **Cause:** DataFusion's as-of join holds all of its right side.
- **Fix:** The second try streams both sorted sides, and joins each batch of the left to just its nearest rows.
- **Test:** `as_of_joins_spill`.

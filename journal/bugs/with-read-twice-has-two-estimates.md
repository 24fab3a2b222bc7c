# A `WITH` that is read twice had two approximate percentiles

- **Found by:** A reading of the functions that had no rule for repeated plans.
- **How it showed:** `approx_median` of the same rows depends on their order, so `WHERE m = (SELECT max(m) FROM w)` could find no row.
- **Cause:** A t-digest depends on the order and the batches of its input.
- **Fix:** Up to 65,536 values are counted exactly, and more by their leading bits. The digest is made from those counts, in order.
- **Cost:** Up to 3 MB for a group of that many values.
- **Test:** `approximate_percentiles_are_the_same_in_any_order`.

# A `WITH` that is read twice had other statistics and fills in each use

- **Found by:** Generated queries, and an independent test of SQL.
- **How it showed:** `corr`, `sum(DISTINCT x)` and `last_value` among peers differed between the uses. `var_pop` of 1e160 was NaN.
- **Cause:** They had no rule, and the exact sum of squares overflowed a double.
- **Fix:** Sums are kept in integers of any length, also for pairs and distinct values. A second window gives all peers one value.
- **Test:** `crates/sql/tests/sql/repeats.rs`.

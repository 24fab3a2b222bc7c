# A long constant list was built while planning

- **Found by:** An independent review of the known issues.
- **How it showed:** `unnest(range(10000000))` killed a slot, and `range(1000000000)` took gigabytes in `query`.
- **Cause:** DataFusion folds constants of any size, and counts no value. The list also made its row count as wide, so it was unnested an item at a time.
- **Fix:** No constant of over 16 MiB is folded. A value that cannot fit fails before it is built. A list of numbers that is unnested at once makes no row wide.
- **Test:** `crates/rebundle/tests/cluster/long_values.rs`.

# An ordered aggregate under `ROLLUP` took the wrong row

**Found by:** An independent test of the clients.

**How it showed:** `(array_agg(price ORDER BY log_index))[1]` and `nth_value` gave a subtotal the first row of its first subgroup, where a
window had sorted the rows by the keys.

**Cause:** DataFusion takes rows in the order of all keys, and then of the aggregate, to be in order within each group. A set that leaves
out a key merges several such runs.

**Fix:** Grouping sets are told nothing of their input's order, so it is sorted by the aggregate's own.

**Test:** `a_subtotal_keeps_its_aggregates_order_over_rows_sorted_by_the_keys`.

**Cost:** That sort.

# Columns that were added again in another order made nothing stale

**Found by:** An independent test of refresh.

**How it showed:** After a rollback and `--evolve-schema`, a `UNION ALL` of `*` kept two columns swapped.

**Cause:** Equal digests counted as equal rows, and the order of columns was compared only between two tables.

**Fix:** Within one table, the columns that both runs have must be in one order.

**Test:** `columns_that_are_added_again_in_another_order_make_a_union_stale`.

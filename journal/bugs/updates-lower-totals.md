# Rows went missing from totals

**Found by:** A review of [the rule's ambiguous cases](../censuses.md#what-stays-ambiguous).

**How it showed:** Each of these exited 0 on a cluster, as in 0.5.0.

| Run | Total before | After |
|---|--:|--:|
| A rerun over a hole that an update had added from a wider import with other columns | 3,000 | 2,800 |
| An update from one of the table's two shards | 9,000 | 6,000 |
| An update from three shards of four, with other columns | 24,000 | 18,137 |
| A run or publish from three shards of four, beside a table that was made from all four | 24,000 | 17,960 |

**Cause:** Nothing recorded whether an update adds to a table or replaces its values, and a total keeps its one row.
In the last case the whole export is still read, so the short one was compared with nothing.

**Fix:** Each run records [the imports behind each column](../column-roles.md).

**Test:** `catalog-core/tests/core/erasure/totals.rs`, and the last two in `rebundle/tests/cluster/imports/incomplete.rs`.

**Cost:** An update that overwrites a column needs vouched input, or equal counts.

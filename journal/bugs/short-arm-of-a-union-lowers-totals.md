# A short export in a union's new arm lowered totals

**Found by:** An independent test of totals.

**How it showed:** A rerun added a short export's counts by `UNION ALL`, and took the `min`. Totals fell, with exit 0.

**Cause:** Only a join or a window of two sources counted as a way to take another import's place.

**Fix:** A flow records [each column's aggregation](../surviving-values.md#what-a-plan-does-show), and where a source meets itself, so a table between hides nothing.

**Test:** `rebundle/tests/cluster/imports/incomplete/arms.rs`.

# A publish that only reordered columns reached no union

**Found by:** An independent test of refresh.

**How it showed:** A `UNION ALL` kept its mixed-up columns after its arm was mended.

**Cause:** Digests go by the columns' names.

**Fix:** Two tables have the same rows only with their columns in the same order.

**Test:** `a_publish_that_only_reorders_columns_reaches_a_union`.

**Cost:** All readers of such a table are computed once more.

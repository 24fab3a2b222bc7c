# A snapshot had its files' order and types

**Found by:** An independent test of lake imports.

**How it showed:** A union of two Delta tables with one schema swapped two columns, since one table's partition column came last. A promoted Iceberg column was computed with 32 bits.

**Cause:** The table's schema only renamed each file's columns. The source took the union of those.

**Fix:** The draft carries the table's schema, which gives the order, the types and the zones of times, also in nested fields. A file's finer unit of time is kept.

**Test:** `a_snapshot_has_its_tables_order_and_types_and_not_its_files`

**Cost:** None.

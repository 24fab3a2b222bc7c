# A redo read its own change through another table

**Found by:** An independent test of the core.

**How it showed:** A change went through a staging table, and was published over its source. The staging run's redo
applied it again. So did the redo of an update `--into` another table.

**Cause:** A redo was refused only if its source was the very table that its run had made.

**Fix:** It is refused if its source comes from that table, through any others, or has the update in the rows to read. A
repair reads the retained original instead.

**Test:** `no_redo_reads_its_own_change_through_another_table`.

**Cost:** A redo reads the bundles of the tables upstream. A chain is followed only while its tables are retained.

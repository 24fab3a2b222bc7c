# Readers of Iceberg kept the rows that a refresh had removed

**Found by:** An independent test of refresh.

**How it showed:** After a reorg, the table's location, Glue and a REST catalog still gave orphaned rows.

**Cause:** Metadata counted as current if it listed every finished run, and a removal is no run.

**Fix:** A target records its `due` version, which published metadata must reach. The upgrade makes each present version due.

**Test:** `a_rest_catalog_is_kept_current_and_nothing_that_it_names_is_collected`.

**Cost:** None.

# A stopped rerun from another source was not marked

**Found by:** An independent test of tables and undo.

**How it showed:** One Python function was rerun `--from` another source and stopped. The table mixed both, unmarked.

**Cause:** Equal digests were taken for equal rows, and a digest leaves the sources out.

**Fix:** The sources' IDs must be equal too.

**Test:** `a_stopped_rerun_mixes_rows_if_it_reads_another_source`. It failed on the earlier logic.

**Cost:** None.

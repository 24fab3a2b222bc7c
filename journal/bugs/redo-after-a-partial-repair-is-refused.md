# A redo was refused after a part of an earlier run had been repaired

**Found by:** A lead from an independent test of the fixes to tables' history, which a test then showed.

**How it showed:** A staging table's earlier run had one bundle repaired, and was written back. A later run's redo was refused as
applying its change twice.

**Cause:** The bundles of a run and of its repair were noted under one key, and the second took the place of the first.

**Fix:** They are united.

**Test:** `a_redo_may_read_rows_of_which_some_were_repaired_before_its_run`. It failed without the fix.

**Cost:** None.

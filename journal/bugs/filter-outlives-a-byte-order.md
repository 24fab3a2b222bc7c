# A filter outlived a corrected byte order

**Found by:** An independent test of shared scans and filters.

**How it showed:** After a second import with `--little-endian topic0`, each run that named an event skipped all bundles, and ended `done` with no rows.

**Cause:** A filter is named by its file alone, and had the bytes as they are stored. A task also pooled the filters of all its tables, so another import of the same file could answer for it.

**Fix:** A reader drops the keys of each column that its version reads backwards. Each table of a task has its own filters.

**Test:** `a_filter_says_nothing_of_a_column_that_is_now_read_backwards`. It failed on the code before the fix.

**Cost:** None.

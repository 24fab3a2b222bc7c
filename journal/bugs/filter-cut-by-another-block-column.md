# A filter was believed for another block column

**Found by:** A review of every cache and its key.

**How it showed:** With a filter built under one block column and read under another, a job lost the rows of the row groups that the filter placed in other bundles.

**Cause:** The filter's directory has each row group's blocks, and did not say of which column.

**Fix:** The directory's seal has the column. An older filter's blocks only choose which sections to fetch, and the others may hold anything.

**Test:** `a_filter_that_was_cut_by_another_block_column_loses_no_row`. It failed on the code before the fix.

**Cost:** With a filter of 0.8.0, a job on a file of several bundles reads the file's footer before it skips the row groups.

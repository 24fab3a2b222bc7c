# A failed `query` left its spill files, and blamed the SQL

**Found by:** An independent test of queries that spill.

**How it showed:** A join filled the disk. The command printed "No space left on device" with a hint about the dialect, and left 8.7 GB in the temporary folder.

**Cause:** The command exits without ending its runtime, so a task that still holds a file never removes it. An error of the disk was worded as any unknown error of SQL.

**Fix:** A query spills into a folder of its own, which goes with its answer. The error names the temporary folder and `TMPDIR`.

**Test:** `a_file_that_a_task_still_holds_is_removed_with_the_query`, `a_full_disk_is_not_blamed_on_the_sql`

**Still open:** A query that is ended by a signal leaves that folder, `rebundle-query-*`.

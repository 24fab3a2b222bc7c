# A refresh never ended once a file was lost

**Found by:** An independent test of the cluster under faults.

**How it showed:** A file of a table that is read whole was deleted. The refresh stayed `running`, with no cause.

**Cause:** A check takes a missing file for one that was collected, and a refresh tried again for good.

**Fix:** A pass whose input is missing in five plans that all name the same versions blocks its table, and names the file. A
user's submit still ends with exit 3, which now names the file too.

**Test:** `a_refresh_ends_and_names_the_file_if_a_table_that_it_reads_whole_has_lost_one`.

**Cost:** None.

# A repair said that a resting source kept changing

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A repair read a staging table as its run had, whose maker had been rolled back since. It always exited 3.

**Cause:** The old version was judged by today's history, and seemed half rewritten.

**Fix:** The version that the run itself read is not judged again.

**Test:** `a_repair_reads_rows_that_were_undone_after_its_run_had_read_them`. It failed without the fix.

**Cost:** None.

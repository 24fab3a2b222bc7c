# A streaming window kept all of its input

**Found by:** An independent test of the limits.

**How it showed:** `row_number` over one block of 800,000 rows of 512 bytes killed the slot.

**Cause:** DataFusion's streaming window joins what is left of its input to each new batch. Views keep their lists of buffers through
that, so nothing was ever freed.

**Fix:** A long partition is driven by our own operator, with DataFusion's functions. It keeps only the rows and columns that a frame still needs, and goes
back to the quick kernels for the next partition.

**Test:** `a_long_partition_keeps_none_of_the_rows_that_have_passed`. It failed on the code before the fix.

**Cost:** A copy of those rows for each batch. A long partition with a `RANGE` or `GROUPS` frame goes through scratch, since any number of rows may tie.

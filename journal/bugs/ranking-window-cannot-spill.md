# `ntile` could not spill

**Found by:** An independent test of the limits.

**How it showed:** Over one block of three million rows, the bundle failed for memory, though `rank` worked.

**Cause:** Only a window of nothing but totals went to scratch.

**Fix:** A first pass now also counts the partition, notes the ties that cross batches, and keeps its first and last value. So `ntile`,
`percent_rank`, `cume_dist`, `first_value` and `last_value` spill, also beside functions that stream.

**Test:** `ranks_and_edges_of_partitions_that_do_not_fit_spill`. It failed on the code before the fix. The test of a partition that cannot fit used `ntile`, and now uses `nth_value`.

**Cost:** None.

# Other runs' prices failed a run for lack of memory

**Found by:** An independent test of shared scans.

**How it showed:** Beside a dozen as-of joins, a running balance was refused its first 32 KB, and failed.

**Cause:** Each side kept at least two openings, of up to an eighth of the operators' pool each. Nothing bounded them over all sides.

**Fix:** The openings of all sides share a quarter of the pool. Those unused for longest wait on the scratch disk.

A first fix indexed a side on disk if its opening found no room. It passed the original case, but failed a query of sixteen as-of joins that 0.8.0 answers, since
an index needs a sort. Dropping openings lost on paper: a shared task visits every side in each step, so it would read each from the table's start.

**Test:** `the_latest_prices_of_many_as_of_joins_leave_room_for_a_sort`.

**Cost:** Past that quarter, a probe may first read its opening back. One side alone never does.

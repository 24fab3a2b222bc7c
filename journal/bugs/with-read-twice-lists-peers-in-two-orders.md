# A `WITH` that is read twice listed peers in two orders

**Found by:** The search for more cases of an earlier fix.

**How it showed:** Its uses differed in a list or `nth_value` over a moving `RANGE` or `GROUPS` frame, in a window's `DISTINCT`
list, and in an approximate percentile with weights, a window or a computed fraction.

**Cause:** Such a frame takes no keys to break its ties, a `DISTINCT` list has the order of a hash table, and those estimates
depend on their rows' order.

**Fix:** Another window numbers the rows, and the frame goes by those numbers. A `DISTINCT` list is sorted. All estimates are made
from counts of their values, with weights that are added exactly.

**Test:** `a_moving_frame_lists_its_peers_in_one_order`, `approximate_percentiles_are_the_same_in_any_order`

**Cost:** One more window for each such call.

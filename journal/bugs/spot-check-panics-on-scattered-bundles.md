# A large rerun over a stopped run's table killed both catalogs

**Found by:** Reruns on 800 slots, over tables whose first runs had been cancelled at 99%.

**Cause:** The spot check finds each drawn row by descending the table's summaries. Where bundles are scattered, or the run's range cuts an extent,
the extent is a leaf's own, and the node above has no count for it, or a wider one. The first panicked. The second drew a bundle outside the run.
Only runs of 4,096 bundles draw, and no generated history is that large.

**Fix:** The descent stops at a single bundle.

**Test:** The two `a_spot_check_draws_...` tests at the end of `catalog-core/tests/core/shrinking.rs`. Both failed first.

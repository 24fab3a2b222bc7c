# A replay checked only its first step

**Found by:** An independent test of refresh.

**How it showed:** An update kept reading a signed number as unsigned, and nulls from a column that was gone. One that is keyed by
a hash met that hash in two bundles. A check on an update's column, or a new column, blocked every refresh. A source that grew
until it needed stages panicked the slots.

**Cause:** A refresh borrowed a repair's steps, which have the columns of their first submits.

**Fix:** Each update gets the present types of the columns that it read, and those of the step before. SQL is checked again if
they differ, or if it is keyed by a hash, which is traced to the stored columns that it copies. The table's checks bind the last
step. A pass with stages and updates is blocked.

**Test:** `crates/rebundle/tests/cluster/refresh/replays.rs`.

**Cost:** One more check for each such update. An update whose hash key comes from Python, or is computed, blocks its table. A
Python update is still not checked again.

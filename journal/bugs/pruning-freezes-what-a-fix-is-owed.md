# A pruning froze bundles that were owed a fix

**Found by:** An independent test of the core. Reading the code for its kind showed the resume and one undo, and the oracle another.

**How it showed:** While a fix was at work, the daily job appended, refreshed and pruned. The fix exited 0, and the new bundles kept the broken function for good. So they did after a late resume, or a rollback of the fix's rollback.

**Cause:** A refresh excused every frozen bundle, also where a run claimed it whose user had never been told of the pruning.

**Fix:** `pruned/functions.rs` finds such bundles. A pruning or an undo that would leave any is refused, as is a pruning of bundles that were made beside an unfinished rerun. After a late resume they block the table until its function is run again.

**Tests:** `cluster/refresh/beside.rs`, `cluster/refresh/pruning/functions.rs`, and the oracle's `prunings`.

**Cost:** A pruning that reaches blocks which came during a rerun waits until that is done or closed.

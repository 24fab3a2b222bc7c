# Changes were confirmed that a restore could undo unnoticed

**Found by:** An independent test of the operator's tools.

**How it showed:** With the data bucket full, `publish` and `user revoke` exited 0. An older state was then restored on a machine
without notes. No node halted, and both were undone.

**Cause:** A change that could not be marked in the data bucket was confirmed on the strength of the node's own disk.

**Fix:** A changing request succeeds only once its change is marked, and so does the question whether a done run stands. A refresh
is shown as done only then. A revocation takes effect, but its command exits 1. `drop`, `gc`, `cancel` and `close` are still
confirmed, since they are how a full bucket is freed, and losing one loses no rows. Marking by deleting objects that were stored
beforehand was not built: it allows a fixed number of changes, and none while the bucket is down.

**Test:** `while_the_data_bucket_is_full_only_what_frees_it_is_confirmed`.

**Cost:** While the bucket takes no writes, other commands that change something exit 4.

# A return to a store that the cluster has left is not noticed (open)

**Found by:** The design of the fix for [a tried backup](tried-backup-halts-the-original.md).

**How it showed:** Both buckets are copied to another store, and the cluster works there. Started on the old buckets again, its nodes
serve those with no halt.

**Cause:** Every byte that a node can read equals that after the trial of a backup, and then the original must start.

**Fix:** None is possible for both. 0.3.0 halted in both cases if the buckets had the same names, and in neither otherwise.
The manual says to delete the old `identity*` after a move, which halts any node that is started there.

**Test:** `known_issue_a_return_to_the_store_that_a_cluster_has_left_is_noticed`, expected to fail.

**Cost:** None.

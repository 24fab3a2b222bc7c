# A pruning doubled rows that move

**Found by:** An independent test of following and pruning.

**How it showed:** A join of each holder's latest row to a pruned import gained a second row for each holder who moved.

**Cause:** Frozen bundles were taken out of what is stale, though rows had moved out of them.

**Fix:** The pruning is refused while such a table reads the import. One that comes to move rows later is blocked once a source changes in its frozen bundles.

**Tests:** `cluster/refresh/pruning/readers.rs`.

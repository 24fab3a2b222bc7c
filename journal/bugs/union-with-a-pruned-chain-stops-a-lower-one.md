# A union with a pruned chain stopped a lower one

**Found by:** An independent test of following and pruning.

**How it showed:** A lower chain's new blocks never reached a union, while each refresh exited 0.

**Cause:** A new union read the earlier rows of the file that reaches across `--keep-from`, and so was frozen from its first run. And a pruning saw only the highest chain of a table between.

**Fix:** A pruned arm begins at `--keep-from`, also in a repair. The pruning and a rerun look at each chain of each source. A refresh is blocked if a chain gains blocks in frozen bundles.

**Tests:** `cluster/refresh/pruning/readers.rs`.

**Cost:** The plan of a refresh reads the provenance of a frozen table's sources.

# A pruning dropped an import's lower chain

**Found by:** An independent test of following and pruning.

**How it showed:** `--keep-from` on an import of two chains took all of the lower one. Each later append of that chain exited 0, and was thrown away.

**Cause:** The block was compared only with the import's highest end, and an import passes over the files that end before it.

**Fix:** The pruning is refused past the end of any chain, by its rows or its folder. An append is refused if all its files end before the block, as is an import in which all of one chain's folder do.

**Tests:** `cluster/refresh/pruning/readers.rs`.

**Cost:** An import cannot be pruned past a chain that has ended for good. An append of nothing but pruned files exits 2.

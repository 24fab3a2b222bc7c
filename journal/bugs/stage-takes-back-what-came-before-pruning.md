# A stage took back what came before a pruning

**Found by:** An independent test of upkeep.

**How it showed:** A stage was open while its import took a reorg or a correction, and was then pruned. Its publish gave production the old rows, and nothing was stale.

**Cause:** The catch-up excused all pruned bundles, and the publish compared the stage only with the import's present blocks.

**Fix:** The import keeps the last marks of its pruned bundles, and a table with other ones is blocked. A publish and its restore also compare the two tables' own input, whatever the options. See [the design](../frozen-bundles.md).

**Tests:** `cluster/refresh/pruning/frozen.rs`.

# A restored pruning applied a fix twice

**Found by:** An independent test of the core.

**How it showed:** A fix spared the frozen bundles, and an update gave them the same fix. After `restore` of the import, a refresh gave them both.

**Cause:** The fix claimed the bundles that it had spared, and the update was stacked on that claim, though it had read the old function's rows.

**Fix:** Once their blocks are back, an update of spared bundles rests on the runs whose rows it read.

**Tests:** `cluster/refresh/pruning/functions.rs`, and the oracle's `prunings`.

**Cost:** An update of all blocks also keeps the fix from those bundles. Running the fix again reaches them.

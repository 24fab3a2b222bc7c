# Another chain's reorg stayed in frozen bundles

**Found by:** An independent test of earlier testers' leads.

**How it showed:** A union kept the orphans of a chain whose reorg began before another import's `--keep-from`.

**Cause:** Every cause of staleness was excused in pruned bundles.

**Fix:** A table is blocked if its frozen bundles have rows that a source has since retracted and changed. Restoring the pruned import lets it go on.

**Tests:** `cluster/refresh/pruning/readers.rs`.

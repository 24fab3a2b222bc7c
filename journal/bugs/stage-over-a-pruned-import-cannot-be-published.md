# A stage over a pruned import could not be published

**Found by:** An independent test of what the journal had left open.

**How it showed:** `apply --stage` exited 0, and the publish was refused with a hint that was impossible, or erased the history.

**Cause:** A staged table is built anew, from the blocks that the import still has.

**Fix:** `apply --stage` refuses such a model before any work, and offers a plain `apply`. A publish that lacks frozen bundles says that they were pruned.

**Tests:** `cluster/refresh/pruning/frozen.rs`.

**Cost:** Such a model cannot be reviewed in a stage.

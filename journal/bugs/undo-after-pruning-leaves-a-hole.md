# An undo after a pruning left a hole

**Found by:** An independent test of following and pruning.

**How it showed:** The rollback of a fix removed the bundles that refreshes had made since. No refresh made them again, though each exited 0.

**Cause:** An undo leaves such bundles absent, and counts on a refresh. It knew nothing of pruning.

**Fix:** An undo is refused at its open if it would remove a frozen bundle or give it earlier input, and a pruning waits for an unfinished undo. See [the design](../frozen-bundles.md).

**Tests:** `cluster/refresh/pruning/frozen.rs`.

**Cost:** Such a fix is undone by running the earlier function, and updating the frozen bundles in place.

# Rows that move passed a pruning while their table was away

**Found by:** An independent test of the operator's tools.

**How it showed:** A table of unspent outputs was staged, dropped or had another function during a pruning. It came back, and stayed fresh with outputs that had been spent.

**Cause:** Only production's present functions stop a pruning, and the check of frozen bundles left out what they had read whole.

**Fix:** Such a table is not published from a stage or over another. If a restore or a rollback brings it back, it is blocked once what it read whole changes.

**Tests:** `cluster/refresh/pruning/readers.rs`.

**Cost:** A table whose rows may move, and whose import 0.8.0 pruned, is blocked too.

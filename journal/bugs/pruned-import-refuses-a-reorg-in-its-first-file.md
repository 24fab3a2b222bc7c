# A pruned import refused a reorg in its first file

**Found by:** An independent test of earlier testers' leads.

**How it showed:** `--from-block` in the file that reaches across `--keep-from` was refused for a pruned block, with a hint that was refused too.

**Cause:** The copy of that file's earlier rows was compared with a census that still counted the pruned files of its first bundle.

**Fix:** Bundles before `--keep-from` are not compared.

**Tests:** `cluster/refresh/pruning/readers.rs`.

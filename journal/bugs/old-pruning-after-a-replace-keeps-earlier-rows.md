# A table kept earlier rows of blocks that 0.8.0 had replaced and then pruned

**Found by:** A review of prunings, and shown by an independent test of its fixes.

**How it showed:** 0.8.0 let an import be pruned while a table had yet to follow its `--replace`. After the upgrade, a refresh called that table fresh, with the earlier rows in the pruned blocks.

**Cause:** 0.8.0 kept no marks of the blocks that it pruned.

**Fix:** The upgrade takes them from the import's retained versions. A table that read other marks is blocked. The new files may have had the same rows, and 0.8.0 gave no warning, so a later run of the table's function keeps those blocks as they are.

**Still open:** A pruning that had expired before the upgrade. Only the number of the last replacement is left of it, and not its blocks. To go by that would block every table that has ever followed a replacement of some later blocks.

**Tests:** `catalog-core/tests/core/pruning.rs`, which also has the open case.

**Cost:** The upgrade reads one record for each retained version of a pruned import.

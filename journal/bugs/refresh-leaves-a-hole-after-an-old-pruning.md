# A refresh left a hole after a pruning by 0.8.0

**Found by:** An independent test of upgrades.

**How it showed:** A stage or a dropped table was behind when 0.8.0 pruned its import. After the upgrade, its publish or refresh went on beyond the pruned blocks, and called it fresh.

**Cause:** 0.8.0 kept no record of the pruned blocks, which was taken to mean that there had been none.

**Fix:** Without a record, the import is taken to have had every block from the table's start, or from its end if its function skips gaps.

**Tests:** `catalog-core/tests/core/pruning.rs`.

**Cost:** A table that has such a hole already is blocked until its function is run again.

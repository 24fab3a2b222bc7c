# The shrink guard kept a small total's orphans

**Found by:** An independent test of imports and reorgs.

**How it showed:** All its rows came from orphaned blocks, and its refresh asked for `--allow-shrink`. 0.6.0 had made it.

**Cause:** Once the fork had rows, only the retracted share of the whole import was excused.

**Fix:** Each retracted row excuses one of the table's, unless an import that chooses rows without giving any has new ones.

**Tests:** `a_small_total_may_lose_its_orphans_to_a_fork_that_has_rows`.

**Left:** A total with many rows for each orphan is still refused. An import that both gives and subtracts rows counts as giving them.

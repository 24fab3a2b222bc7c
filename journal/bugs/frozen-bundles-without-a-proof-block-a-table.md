# Frozen bundles without a proof blocked a table for good

**Found by:** An independent test of upgrades of pruned clusters, before the check's release.

**How it showed:** 0.7.0 made a table that reads an import, joins a second table and reads a third whole. 0.8.0 pruned the import. After the upgrade and a fix of the second table,
each refresh said that rows "may have moved". 0.8.0 went on, with the right rows.

**Cause:** 0.7.0 recorded no proof that rows stay, and no refresh adds one to a frozen bundle. The pruning's check allowed for that, but the refresh's did not.

**Fix:** The refresh too judges a table by its bundles after the pruned blocks, if it has any.

**Test:** `frozen_bundles_without_a_proof_block_a_table_only_while_its_later_rows_may_move`.

**Cost:** None.

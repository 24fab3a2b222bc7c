# A redo was refused after a reorg had shortened the chain

**Found by:** An independent test of imports and reorgs.

**How it showed:** It named a gap in a bundle that neither the source nor the table had any more.

**Cause:** It asked for every bundle that its run had covered.

**Fix:** Where its sources now end earlier, a redo without `--blocks` ends with them.

**Tests:** `a_redo_leaves_out_the_bundles_that_a_reorg_has_taken`.

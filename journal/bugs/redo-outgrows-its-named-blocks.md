# A redo grew beyond its `--blocks`

**Found by:** An independent review of the new rule of claims.

**How it showed:** `redo --blocks 0:2000 --spare-newer` claimed all future blocks.

**Cause:** `spare_newer` was taken to mean that no blocks were named.

**Fix:** The request says so, in `same_blocks`.

**Test:** `a_redo_keeps_to_the_blocks_that_it_names`.

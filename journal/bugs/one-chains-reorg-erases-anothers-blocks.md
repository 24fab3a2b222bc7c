# One chain's reorg erased another's blocks

**Found by:** An independent test of reorgs.

**How it showed:** In a source of two chains, `--from-block` exited 0 though the other chain's files began later. So it did
without any, if the forked chain had no rows in the last bundle.

**Cause:** The check asked only for some file of each chain, and counted only the chains of the last bundles.

**Fix:** Each chain's new files must span the blocks that it loses, unless its own hashes show a reorg.

**Test:** `one_chains_reorg_takes_no_rows_of_another_in_its_source`.

**Cost:** Without hashes, a reorg that shortens one of several chains needs `--allow-other-chain`.

The same test found that a reorg's copies of earlier rows forgot the chain that their folder named, so the next reorg passed unchecked. They now keep
it: `the_rows_before_a_reorg_keep_their_folders_chain`.

An independent review found that a chain's middle file could be missing. Each file now spans only its own blocks.

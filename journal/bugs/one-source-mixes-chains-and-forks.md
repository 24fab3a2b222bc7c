# The versions of one source mix chains and forks

**Found by:** An independent test of lost rows.

**How it showed:** Each of these exited 0.

- Later blocks with Base's chain ID were appended to Ethereum's, and a run put both in one table.
- An append's first `parent_hash` was not the last `block_hash` before it, so orphaned blocks stayed.
- A table from before a reorg put 20 orphaned rows back over corrected ones.

**Cause:** Nothing compared an append's chain with its source's, and an older fork replaced a newer one as a reorg would.

**Fix:** An import compares its chains' names and its blocks' parents with what is recorded. Hashes are recorded in order, so
a run can tell the earlier fork. [The journal](../forks-and-chains.md#appends) says what files without parents cannot show.

**Test:** `rebundle/tests/cluster/imports/reorgs.rs`. Its three first cases were expected failures.

**Cost:** A source with `parent_hash` has that column read in new files, and in a bundle on either side.

# The versions of one source mix chains and forks (open)

**Found by:** An independent test of lost rows.

**How it showed:** Each of these exits 0.

- Later blocks with Base's chain ID were appended to Ethereum's, and a run put both in one table.
- An append's first `parent_hash` was not the last `block_hash` before it, so orphaned blocks stayed.
- A table from before a reorg put 20 orphaned rows back over corrected ones.

**Cause:** Nothing compares an append's chain with its source's, and an older fork replaces a newer one as a reorg would.

**Fix:** None has been tried.

**Test:** Three expected failures in `rebundle/tests/cluster/imports/source_versions.rs`.

**Cost:** None.

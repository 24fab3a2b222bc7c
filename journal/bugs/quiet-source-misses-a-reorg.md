# A quiet source missed a reorg

**Found by:** An independent test of what the journal had left open.

**How it showed:** `blocks` took a reorg where a contract's `logs` had no rows. The new fork had some, and their join reported none, with exit 0.

**Cause:** Two imports with hashes raised no doubt on each other, but a block without rows has no hash.

**Fix:** [Those blocks are in doubt](../doubts.md#imports-with-hashes-where-they-are-quiet). A follower ends that [with its next file](quiet-follower-stops-its-joins.md).

**Tests:** `a_source_with_hashes_is_in_doubt_where_it_has_no_rows_after_a_fork`, `a_quiet_source_ends_its_doubt_once_its_blocks_are_written_again`. The generated reorgs now accept a hint for an import with hashes, if it has no row on the new fork, came before another, and is unchanged or began at another block.

**Cost:** A quiet import must take each reorg too, and after an import that changes. Each reorg adds a record to the chain's other imports.

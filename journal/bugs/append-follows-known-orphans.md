# An append followed blocks that were known to be orphans

**Found by:** An independent test of what the journal had left open.

**How it showed:** `blocks` took a reorg, and `logs` was appended to. It kept the retracted hashes beneath the new fork, and so did its tables.

**Cause:** Only an import's own `parent_hash` linked its files, and logs have none.

**Fix:** New blocks are refused if they agree with another import that has retracted a hash of the last blocks before them. The hint gives that reorg's first block.

**Tests:** `cluster/imports/retractions/seams.rs`.

**Cost:** An append with hashes reads the list of tables, and up to four bundles of each other import's hashes.

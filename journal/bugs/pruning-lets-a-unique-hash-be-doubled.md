# A pruning let a unique hash be doubled

**Found by:** An independent test of the core.

**How it showed:** A refresh gave a table with `--unique transaction_hash` a second row with the hash of a pruned block.

**Cause:** A refresh leaves fresh bundles out of the comparison, since the source shows their hashes. Frozen ones counted as fresh.

**Fix:** New hashes are compared with the table's frozen bundles.

**Tests:** `cluster/refresh/pruning/readers.rs`.

**Cost:** One more lookup of hashes, only where a new hash is in the table already.

# Appends of two forks were joined

**Found by:** An independent test of what the journal had left open.

**How it showed:** A reorg came between the exports of `logs` and `txs`, which had no block hashes. Both were appended, and their join lost the last blocks.

**Cause:** Shared columns were compared only after a `--from-block`.

**Fix:** An append compares the hash columns that it shares with each such import, in the last 500 blocks that both now have. It raises a doubt if they matched in the blocks before, one side has most blocks, and every block from the first mismatch on differs, in three values or more. So two filtered exports that stop matching raise none.

**Tests:** `cluster/imports/retractions/joins/shared_columns.rs`. Appends at the same moment are still not compared, nor a fork of only a value or two.

**Cost:** Such an append has a worker read up to 1,000 blocks of those columns, for each other import that has its blocks. Imports with `block_hash` pay nothing.

# Both forks of a reorg were imported

Found by an independent test of imports. One file ended with a block that a reorg replaced, and the next had the new
block.

**Cause.** A log's key has its transaction, which differs between forks. Nothing looked at `block_hash`.

**Fix.** A block must have one hash for each chain, in one file or several.

**Test.** `a_block_has_one_hash`. It fails on 0.2.0.

**Cost.** `block_hash` is read in every new file.

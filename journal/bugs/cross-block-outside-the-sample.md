# Rows followed the batches outside the sample

**Found by:** An independent test of Python functions.

**How it showed:** A `transform` removed repeats across blocks, for a contract that the sample lacked. Its rows followed
the bounds of the batches.

**Cause:** Only the sample stood between such a function and batches of many blocks.

**Fix:** `transform` is called for each block, unless the file sets `BATCH_ROWS`.

**Test:** `by_default_each_block_is_a_call_whatever_the_sample_shows`.

**Cost:** 1,000 calls a bundle, at 0.2 to 0.7 ms each.

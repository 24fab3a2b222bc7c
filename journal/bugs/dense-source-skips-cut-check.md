# Rows followed the batches on a dense source

**Found by:** An independent test of Python functions.

**How it showed:** With 5,000 rows a block, a `transform` that removes repeats was accepted, and got three blocks a
call.

**Cause:** The sample was one block, which cannot be cut.

**Fix:** `transform` is called for each block, unless the file sets `BATCH_ROWS`.

**Test:** `by_default_each_block_is_a_call_whatever_the_sample_shows`.

**Cost:** 1,000 calls a bundle, at 0.2 to 0.7 ms each.

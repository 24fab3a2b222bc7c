# Rows followed the batches outside the sample

**Found by:** An independent test of Python functions.

**How it showed:** A `transform` removed repeats across blocks, for a contract that the sample lacked. Its rows followed
the bounds of the batches.

**Cause:** Only the sample stood between such a function and batches of many blocks.

**Fix:** `transform` is called for each block, unless the file sets `BATCH_ROWS`.

**Test:** `by_default_each_block_is_a_call_whatever_the_sample_shows`.

**Cost:** 1,000 calls a bundle, at 0.2 to 0.7 ms each.

**What is left:** A file may set `BATCH_ROWS` wrongly: `known_issue_batches_change_no_rows_outside_the_sample`. A function can differ on
any one batch, so only calling it for every block too would show that. Those are the calls that the line is there to save.

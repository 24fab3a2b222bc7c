# The submit advised batches that changed rows

**Found by:** An independent check of the known issues.

**How it showed:** A `transform` kept one pool's last log of each block. The sample lacked that pool, so the submit advised
`BATCH_ROWS`, and with that line 992 rows went.

**Cause:** The advice rested on a sample, which cannot show that blocks are independent.

**Fix:** The submit gives no such advice, and its two tests went with it. `BATCH_ROWS` is the author's own statement that blocks
are independent, and the table gets what the function returns for the batches that it asked for.

**Test:** `a_submit_advises_no_batches_that_only_its_sample_bears_out`.

**Cost:** Authors learn of the two lines only from the manual.

# An overlapping append was advised, and its hint doubled rows

**Found by:** An independent test of daily jobs.

**How it showed:** An append that began with the source's last block was refused as a copy. The only hinted option doubled that
block.

**Cause:** Only `--from-block` passes over rows that the source has.

**Fix:** The advice and the hint name `--from-block`.

**Test:** `blocks_that_keep_their_hashes_keep_their_rows_and_columns` follows the hint.

# A reorg that was repeated in place erased later blocks

**Found by:** An independent test of the HTTP API.

**How it showed:** From `s3://`, a repeated `--from-block` exited 0 and took the blocks that had been appended since. An append over HTTP brought a retracted file back.

**Cause:** Files were recognised before they had their checksums, so each counted as new.

**Fix:** The catalog adds checksums first, and a file without them has no mark.

**Tests:** `a_reorg_that_is_repeated_in_place_keeps_later_blocks`.

**Cost:** A refused reorg reads its files first.

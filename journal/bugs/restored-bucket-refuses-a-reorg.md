# A reorg was refused after the data bucket was restored

**Found by:** An independent test of the operator's tools.

**How it showed:** After a restore that gave uploads other ETags, `--from-block` inside one of them exited 2 with "has changed".

**Cause:** The file was fetched whole by its recorded ETag. Only ranged reads looked for the same bytes under another.

**Fix:** The copy first finds the file as a ranged read does.

**Test:** `an_upload_that_was_restored_under_another_etag_is_copied`.

**Cost:** One small read for each file that is cut.

# A resent part spoiled a table of the state

- **Found by:** An independent test of the store.
- **How it showed:** A part of a large table was sent twice. MinIO completed the upload without it, and the catalog
  could not read its state.
- **Cause:** SlateDB used the client's multipart upload, which resends parts.
- **Fix:** A table is gathered in memory, and sent in one PUT.
- **Test:** `cut_off::the_state_overwrites_nothing_and_sends_no_parts`. It was not run without the fix. The first
  script passes once its requests for uploads carry checksums.
- **Cost:** Up to 32 MiB more memory during a compaction.

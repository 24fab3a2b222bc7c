# A late PUT destroyed a table of the state

- **Found by:** An independent test of the store.
- **How it showed:** A slow PUT was sent again. Its first copy arrived later, was cut off, and MinIO deleted the object.
  The catalog halted.
- **Cause:** SlateDB writes tables with plain PUTs.
- **Fix:** Every PUT of the state is create-only. A table that is not acknowledged is stored again under a spare key.
- **Test:** `cut_off::the_state_overwrites_nothing_and_sends_no_parts`. It was not run without the fix. The first
  script passes once its requests for uploads carry checksums.
- **Cost:** A lost reply costs a second copy of the table. See [writing once](../writing-once.md).

# A half-written log object lost an acknowledged import

- **Found by:** An independent test of the store.
- **How it showed:** The catalog's last log write was cut off. Its successor started with one MinIO node down, and the
  import was gone.
- **Cause:** As for [the halt](half-written-log-halts-catalog.md). At the log's end the loss leaves no hole.
- **Fix:** The same. A successor that lacks a change also halts on its mark in the data bucket.
- **Test:** `cut_off::every_acknowledged_write_outlasts_the_objects_that_were_half_kept`. It was not run without the fix.
- **Cost:** A lost reply costs a flush.
- **The script that showed it** looks for a column's name in the log, which is now compressed. It passes once it decompresses the blocks.

# A half-written log object halted the next catalog

- **Found by:** An independent test of the store.
- **How it showed:** A PUT of the catalog's log to MinIO was cut off. With one MinIO node down, the next catalog found a
  hole in the log.
- **Cause:** The object stayed on enough drives to be read, and too few to last. SlateDB's retry got 412, found its own
  mark, and took it as stored.
- **Fix:** After a log write that the store has not acknowledged, the state is flushed into a table before anything is
  reported or read.
- **Test:** `cut_off::every_acknowledged_write_outlasts_the_objects_that_were_half_kept`, and
  `nothing_is_reported_or_read_while_the_store_acknowledges_nothing`. Neither was run without the fix.
- **Cost:** A lost reply costs a flush. See [writing once](../writing-once.md).

# `collect_batches()` stored objects' addresses

**Found by:** An independent test of Python functions.

**How it showed:** A column of UUID objects became eight bytes each.

**Cause:** Types were checked on frames only, and this stream is none.

**Fix:** It is read frame by frame.

**Test:** `values_that_arrow_would_change_are_refused_or_stored_exactly`.

**Cost:** A stream with no rows no longer shows its columns.

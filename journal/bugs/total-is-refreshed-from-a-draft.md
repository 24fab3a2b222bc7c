# A published total was refreshed from a draft, or lost its source to a purge

**Found by:** Independent tests of the daily job and of recovery.

**How it showed:** The total had read a staging name. After a second publish it read whatever had that name, and once its first
source was purged it had no source.

**Cause:** Only the record of the very table that was read linked it to its successor.

**Fix:** Readers follow the chain of successors, which a purge now records. If that and the name lead to different tables, the
reader is blocked. The upgrade finds earlier successors in the logs of names' edits.

**Test:** `a_draft_under_a_staging_name_that_was_used_before_is_not_read`,
`a_reader_follows_a_purged_tables_successor_also_after_an_upgrade`.

**Cost:** One small record for each purged table.

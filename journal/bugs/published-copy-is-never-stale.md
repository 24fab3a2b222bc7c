# A published copy was never stale

**Found by:** An independent test of tables and undo.

**How it showed:** A table was copied and the copy published over it. Its source then changed, and nothing was marked.

**Cause:** The copy's only input was the table that it replaced.

**Fix:** `publish` stores that table's inputs and last marks with the copy. For a copy that 0.2.0 published they are
read from the old table while it is retained. [Its purge stores them](older-copies-forget-their-sources.md).

**Test:** `a_source_is_followed_through_updates_and_published_copies`. It failed on the earlier logic.

**Cost:** One record for each such publish, with a few ranges for each run.

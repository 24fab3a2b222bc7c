# An update took the stale mark away

**Found by:** An independent test of tables and undo.

**How it showed:** After an update in place, a table was never stale against its source.

**Cause:** Only the last maker's inputs were checked.

**Fix:** Those of every run in the basis are.

**Test:** `a_source_is_followed_through_updates_and_published_copies`. It failed on the earlier logic.

**Cost:** None.

# The simulator delivered no upload after a later sweep

**Found by:** An independent review of changed tests.

**How it showed:** By reading. Late copies of uploads all landed as soon as the faults ended.

**Cause:** They were kept in a list that the collector emptied.

**Fix:** Each lands at its own time, and the last collection waits for them.

**Test:** `every_promise_holds_and_every_rare_path_is_taken` requires a copy that outlives its file's collection.

# A denied file kept a rerun or rollback unresolved

**Found by:** An independent test of recorded bugs.

**How it showed:** The store listed a table's file and answered 404 for it. Neither run ended, even after `cancel`.

**Cause:** A worker found the file unreadable, but the catalog's own lookup then took the denial for an outage.

**Fix:** If both are denied while the store shows another object, the job fails and names the file. A rerun uploads its own rows, and a rollback can be resumed.

**Test:** `an_old_file_that_stays_denied_is_replaced_by_a_rerun_and_fails_a_rollback_for_now`. It failed before the fix.

**Cost:** It takes a minute to give up: the worker tries for 30 s, and so does the catalog.

# One 404 after refused lookups failed a job whose files were sound

**Found by:** The simulator, in 14 of 12,000 seeds, once its store could refuse lookups.

**How it showed:** The store refused the catalog a file for some seconds, and then denied it once, as a restarting MinIO node
does. The catalog called the file missing. A run then made the bundle again, and a rollback would have failed it.

**Cause:** Refusals and 404s were added to one count, with one starting time.

**Fix:** Each kind has its own.

**Test:** `refusals_and_404s_do_not_count_towards_each_other`, which failed without the fix.

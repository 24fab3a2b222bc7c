# An outage of MinIO made sound files gone

- **Found by:** An independent test of the core.
- **How it showed:** One node of four had missed an import. While two others were down, a run failed with "a source file has
  changed or gone".
- **Cause:** MinIO lists such a file and answers 404, for as long as that lasts. After 30 s the 404 was believed, also for
  the state's log.
- **Fix:** An object that is listed is never missing. After 30 s its denial is an outage of the store.
- **Test:** `an_object_that_is_listed_is_never_missing_however_long_it_is_denied`. It was not run without the fix.
- **Cost:** If a store listed a lost object for good, its readers would wait and not fail.

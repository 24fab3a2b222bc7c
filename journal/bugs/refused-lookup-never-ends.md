# A refused lookup kept a run from ever ending

- **Found by:** An independent test of the store.
- **How it showed:** The catalog's key lost its right to the data bucket. The run waited for ever, and a cancel did not
  end it.
- **Cause:** A lasting refusal counted as a passing error, so the job stayed open. Only the catalog may end a sealed
  job.
- **Fix:** After 15 s of refusals it records an outcome of its own. That allows a next generation, which waits for
  `resume`: begun at once, it would use up all eight.
- **Test:** `a_lookup_that_stays_refused_fails_its_bundle_and_the_run_can_be_resumed`.
  Seen to fail without the fix.
- **Cost:** The bundle is computed again.

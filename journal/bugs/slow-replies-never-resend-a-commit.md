# A lost commit was never sent again while every reply was slow

- **Found by** an independent test of the core under faults.
- **Showed:** the catalog answered after 3 s, and one commit request had been lost. Its bundles stayed `unresolved` for ever, and a cancel could not end the run.
- **Cause:** the scheduler gives up on a reply after 2.5 s at most, and asks. It sent the commit again only if `open` came in time, and dropped an `open` that came late.
- **Fix:** a late `open` is remembered. When the job's present request times out, its commit is sent again in place of another ask.
- **Test:** `a_lost_commit_is_sent_again_however_late_the_answers_come`, which failed before the fix.

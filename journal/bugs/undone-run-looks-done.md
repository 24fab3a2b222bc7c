# An undone run looked done

**Found by:** An independent test of the web page.

**How it showed:** A rolled-back run was a green `done` in the list and in `runs`. With the catalog paused, its own page
advised the rollback again.

**Cause:** Only the run's own page asked the catalog, and it took no answer for a no.

**Fix:** `GET /fates` answers for many runs. The page, `runs` and `status` show `undone`, or say that it is not known.
The page keeps the last answer, and shows `replaced_by_unknown`. A run's `state` is still final.

**Test:** `an_undone_run_looks_undone_in_runs_and_in_a_browser_that_has_lost_the_catalog`.

**Cost:** `runs` and `status` ask the catalog about ended runs, and wait 2 s for one that is frozen.

# The shrink guard missed commits whose replies were lost

- **Found by** an independent test of tables.
- **Showed:** a run with a typo followed a big run whose commit replies were lost, and cut 3,000 committed rows to 3.
- **Cause:** the scheduler counted only the commits that it had heard of.
- **Fix:** only the catalog's count releases a run. See [the guard](../shrink-guard.md).
- **Test:** `a_run_is_judged_by_the_rows_of_an_older_one_whose_commits_are_unresolved`, which failed before the fix.
- **Cost:** one more request to the catalog for a run that replaces rows.

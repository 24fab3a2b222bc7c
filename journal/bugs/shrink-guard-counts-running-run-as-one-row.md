# The shrink guard counted a running run as one row

- **Found by** an independent test of tables.
- **Showed:** a run with a typo finished one bundle before an older run on a new table had committed. It later cut that run's 2,000 rows to 2, without `--allow-shrink`.
- **Cause:** the scheduler estimated the rows to replace from what it had heard, and lifted the guard for good on that estimate. The catalog never checked.
- **Fix:** the catalog judges the run on real counts, and then each swap. While an older run is at work on the same blocks, the newer one holds everything back until either ends. See [the guard](../shrink-guard.md).
- **Tests:** `a_run_that_is_ahead_of_an_older_one_is_judged_by_all_that_one_commits`, which failed before the fix, and `a_released_run_cannot_lose_the_rows_that_an_older_one_commits_later`.
- **Cost:** a fix that overlaps a running run commits later.

# A refresh committed the rows that had failed a check

**Found by:** An independent test of refresh.

**How it showed:** A first run failed its `--check` in one bundle. The next refresh made that bundle under the run's name.

**Cause:** A pass had only the checks that its table keeps, which are those of done runs.

**Fix:** It also has those of its recipe's unfinished runs, until a later `--drop-checks`.

**Test:** `a_refresh_keeps_the_checks_of_a_run_that_failed_them`.

**Cost:** None.

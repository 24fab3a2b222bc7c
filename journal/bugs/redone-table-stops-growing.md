# A table that `redo` made never grew

**Found by:** An independent test of the daily job.

**How it showed:** After `drop` and `redo --into`, each refresh called the table fresh.

**Cause:** The redo's ask was the bundles that its run had come to.

**Fix:** A redo of all of a run records that run's `--blocks` and `--skip-gaps`.

**Test:** `a_redo_asks_for_what_its_run_did_but_takes_no_later_runs_blocks`.

**Cost:** Redos of 0.6.0 keep their asks, so such a table needs one more run.

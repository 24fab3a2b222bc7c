# A fix that followed its hint left all new blocks to the bug

**Found by:** An independent test of the daily job.

**How it showed:** One input lagged, and the fix was repeated with the hinted `--skip-gaps` or `--blocks :2000`. Each later
refresh used the old function.

**Cause:** That left out the partial last bundle, so the fix neither claimed the table nor reached its end.

**Fix:** A run contests all that it asked for beyond the end. Its open records whether a lagging input held it up, and then it
contests all later blocks.

**Test:** `a_fix_that_a_lagging_input_cut_short_leaves_no_new_blocks_to_the_bug`.

**Cost:** One `--using`, or a rerun. Each open reads the summaries of all of its sources' bundles.

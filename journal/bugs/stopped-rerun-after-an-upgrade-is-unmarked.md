# A stopped rerun after an upgrade left no mark

**Found by:** An independent test of the operator's tools.

**How it showed:** A function that 0.2.0 got wrong was run again, and stopped. The table mixed wrong and right rows, and runs
read it.

**Cause:** The same text on the same tables was taken to give the same rows, whichever release ran it.

**Fix:** Only runs of the same release are alike.

**Test:** `a_stopped_rerun_mixes_rows_that_an_earlier_release_made`. It failed without the fix.

**Cost:** A stopped rerun over an earlier release's rows marks them even if its meaning has not changed.

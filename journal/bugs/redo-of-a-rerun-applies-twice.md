# A redo of a rerun applied its change twice

**Found by:** An independent test of tables' history.

**How it showed:** A change went from `t` to `stage`, which was copied, run again, and whose copy was published as `t`. A
redo or repair of the rerun read the new `t`.

**Cause:** Only rows that were read after this very run's first commit counted as its own.

**Fix:** So do those of each earlier run that read the same rows, or has the same function.

**Test:** `a_redo_does_not_read_the_change_that_an_earlier_run_made_of_the_same_rows`. It failed without the fix.

**Cost:** None.

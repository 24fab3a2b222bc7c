# A repair read its original's lost file

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** The kept original of a published copy had been repaired. The copy's repair read the version before that,
and failed.

**Cause:** It always read the version that its run had read.

**Fix:** It does so only if the present one has the run's change.

**Test:** `a_repair_reads_the_repaired_rows_of_an_original`. It failed without the fix.

**Cost:** None.

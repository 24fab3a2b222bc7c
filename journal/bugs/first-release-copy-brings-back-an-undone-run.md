# A copy that 0.1.0 made brought back a run that was rolled back

**Found by:** An independent test of upgrades.

**How it showed:** The copy had a bad run's rows, which were then rolled back in the original. `publish` accepted it.

**Cause:** Format 1 recorded no marks, and any present rows that were older than the copy were taken for those that it had read.

**Fix:** It is taken to have read the newest run that stood at its open, as an update of format 1 already was.

**Test:** `a_copy_of_format_1_does_not_bring_back_a_run_that_was_rolled_back_since`. It failed without the fix.

**Cost:** None. A repair of a bundle that 0.1.0 wrote still counts as a change, since no digest shows that the rows are the same.
A redo of the copy's blocks lifts that refusal.

# An undo left out the bundles that its run had removed

**Found by:** An independent test of the operator's tools.

**How it showed:** After a mistaken `--from-block` and a rerun were both undone, the table had two of its six bundles.

**Cause:** The removal was booked to the older run, and lay outside the undo's bundles.

**Fix:** It is booked to the run that made it, and an undo of that run visits those bundles.

**Test:** The two `an_undo_puts_back_...`.

# An upgraded table grew with its first function

**Found by:** An independent test of upgrades and recovery.

**How it showed:** A later run had put another function at the table's end, with a bundle left out between them.

**Cause:** Whether it reached its source's end was not recorded, and counted as false.

**Fix:** Such a run contests later blocks if it went as far as all older ones.

**Test:** `an_old_run_that_went_beyond_all_others_may_have_reached_the_end`.

**Cost:** One `--using`.

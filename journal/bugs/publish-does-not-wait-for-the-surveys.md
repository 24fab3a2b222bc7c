# `publish` did not wait for the upgrade's check of old files

**Found by:** An independent comparison of random runs and publishes with those of 0.4.0, which has it too.

**How it showed:** A copy that 0.2.0 had made of an import with a hole was published over a whole table just after the upgrade. In
nine of ten tries that erased 100 of 4,000 rows. Two seconds later it was refused.

**Cause:** Only a run waited for the surveys behind its tables.

**Fix:** `publish` waits for those behind both tables.

**Test:** None in the repository: it takes a folder of 0.2.0 with such a copy, and a race with the survey. With both
releases' programs, none of ten such publishes lost rows after the fix.

**Cost:** Just after an upgrade, `publish` takes as long as those surveys.

# A filter skipped a damaged file that a run should refuse

**Found by:** An independent test of upgrades.

**How it showed:** A file from 0.2.0 with a flipped bit got a filter of its damaged bytes. A run skipped it, emptied the bundle and exited 0.

**Cause:** The filter ended the job before the scan could ask for a proof.

**Fix:** An unverified file gets no filter, and none is read for it. The catalog deletes any that it has, and looks again until the file is verified.

**Test:** `an_unverified_file_is_refused_whatever_its_filter_says`. It failed on the code before the fix.

**Cost:** Such files are always read. Their import is listed once a minute at most.

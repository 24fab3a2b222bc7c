# A run never ended after the scheduler had lost its manifests

**Found by:** An independent test of the core.

**How it showed:** The scheduler's state went back further than the catalog's. It made the bundles again, the catalog
rejected their manifests, and the jobs stayed unresolved. No cancel or close ended the run.

**Cause:** A rejected commit was only ever sent again.

**Fix:** The scheduler asks for the job's outcome, and takes the one that is recorded.

**Test:** `a_scheduler_that_has_lost_its_manifests_takes_the_outcomes_that_the_catalog_has`. It failed without the fix.

**Cost:** None.

# A unique hash was doubled by a second run

**Found by:** An independent test of checks.

**How it showed:** A table listed `--unique transaction_hash`, and had a hash twice.

**Cause:** Only the run's own sources were compared.

**Fix:** The submit also indexes the target's key, in the bundles that the run leaves. Refreshes, and two runs that are under way at once, are still not compared.

**Test:** `a_unique_hash_is_compared_with_the_bundles_that_a_run_leaves`

**Cost:** Such a submit indexes the target's new files, and compares the indexes each time.

# The repair of a refreshed bundle panicked

**Found by:** An independent test of the cluster.

**How it showed:** Once its input had expired, the repair that `verify` printed exited 4 at every try.

**Cause:** The plan looked for a refresh's run in the table's history, which has only users' runs.

**Fix:** Each run's own record gives its number.

**Test:** `a_refreshed_bundle_is_repaired_from_a_new_export_of_its_expired_input`. It failed before the fix.

**Cost:** One read for each run whose files were kept.

# The upgrade from 0.1.0 forgot updates

**Found by:** An independent test of the operator's tools.

**How it showed:** A bad run under 0.1.0 had an update on top. After the upgrade its rollback exited 0, and the bad rows
stayed.

**Cause:** Format 1 recorded no inputs, and an update without them passed for a whole write.

**Fix:** Such an update rests on the newest older run that stood and had got to the bundle.

**Test:** `an_update_of_format_1_rests_on_the_run_that_had_got_there`. It failed on the earlier logic.

**Cost:** Loading the history of such a table reads the older runs' records, and the jobs of those that stopped.

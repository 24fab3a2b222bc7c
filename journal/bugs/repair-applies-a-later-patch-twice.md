# The repair of an update applied a later patch twice

**Found by:** An independent test of the operator's tools.

**How it showed:** One update added the table `patch` to `t`, and was run again once `patch` had other rows. The repairs of a lost file applied the second patch
twice and the first not at all.

**Cause:** Each repair read `patch` as it is now.

**Fix:** An update that has since been run again on those bundles reads its other sources as they were. The last one reads them as they are.

**Test:** `the_repair_of_an_update_does_not_read_what_a_later_run_of_it_has_applied`. It failed without the fix.

**Cost:** Once those rows have expired, that repair is refused, and the bundle is listed as half rewritten.

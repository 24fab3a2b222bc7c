# The repair of an update applied a later patch twice 

**Found by:** An independent test of the operator's tools.

**How it showed:** One update added the table `patch` to `t`, and was run again once `patch` had other rows. The repairs of a lost file applied the second patch
twice and the first not at all.

**Cause:** Each repair read `patch` as it is now.

**First fix:** An update that had since been run again read its other sources as they were. That left the case of two different functions.
Going back there too was tried and undone: it mixed two versions for most tables with two updates from one source, and gave 500 where either version gives 100.

**Fix:** [One job replays every run](../repair.md) on what that run read, and its rows must have the lost ones' digest.

**Test:** `each_update_is_replayed_on_the_patch_that_it_read` and `an_expired_patch_changes_nothing_and_the_named_redos_make_new_rows`.

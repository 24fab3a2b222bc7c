# The last hint of a run that an upgrade failed named only its failed blocks

**Found by:** A check of the messages against the operations guide.

**How it showed:** The cause says to run the function again on all of the run's blocks. The hint below it said to resume, or to start a run
on the failed blocks, which leaves the committed bundles with the earlier release's meaning.

**Cause:** `conclude` in `follow.rs` gave one hint for every failure. The web page also offered the remaining blocks first.

**Fix:** That cause has a constant, as `APPLIED_BY_A_TWIN` has. For it, the commands and the page advise a redo of all the run's blocks, after
a rollback if the run is an update.

**Test:** `a_run_that_an_upgrade_failed_is_to_be_redone_on_all_its_blocks`. The page's advice has none.

**Cost:** None.

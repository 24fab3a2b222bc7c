# The last hint of a run that an upgrade failed names only its failed blocks

**Found by:** A check of the messages against the operations guide.

**How it showed:** The cause says to run the function again on all of the run's blocks. The hint below it says to resume, or to start a run
on the failed blocks, which leaves the committed bundles with the earlier release's meaning.

**Cause:** `conclude` in `follow.rs` gives one hint for every failure. The web page also offers the remaining blocks first.

**Fix:** None yet. Give that cause a constant, as `APPLIED_BY_A_TWIN` has, and advise a run on all blocks for it, after a rollback if the
run is an update.

**Test:** None yet.

**Cost:** None.

# The rollback of a failed rollback called a bundle superseded

**Found by:** An independent test of leads from reading the code.

**How it showed:** The first rollback had failed in one bundle. The second reported it as "superseded by a newer run", though there was none. The rows were right.

**Cause:** A rollback had no other outcome for a bundle that already had the rows that are due.

**Fix:** If no run has written the bundle since the undo that is undone, the rollback commits those rows again.

**Tests:** `the_rollback_of_a_failed_rollback_calls_no_bundle_superseded`, and the model in the core's `histories.rs`.

**Cost:** That bundle's files are checked like any that are put back.

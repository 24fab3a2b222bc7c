# Nodes serve an open state after consent is withdrawn (open)

**Found by:** An independent test of the operator's tools.

**How it showed:** A cluster on one bucket was started without `allow_shared_state`. It only warned, and a worker's key could
write its state.

**Cause:** Only a cluster that has never had the consent halts.

**Fix:** 1eccc9c6 halted on every breach, and was undone. A cluster whose consent was given once, by the variable, then halted at
its next start, and `a_cluster_whose_state_is_in_the_data_bucket_runs_but_adds_no_analyst` demands the warning. The fix needs an
upgrade step, and replacements for those tests.

**Test:** None.

**Cost:** None.

# Nodes served an open state after consent was withdrawn

**Found by:** An independent test of the operator's tools.

**How it showed:** A cluster on one bucket was started without `allow_shared_state`. It only warned, and a worker's key could
write its state.

**Cause:** Only a cluster that had never had the consent halted.

**Fix:** Every breach halts.

**Test:** The last case of the test of shared states in `crates/node/tests/node/anchors.rs`, which demanded the warning and now
demands the halt.

**Cost:** None.

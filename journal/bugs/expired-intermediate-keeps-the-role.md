# A node keeps its role when its chain's intermediate expires

**Found by:** An independent test of restores and upgrades.

**How it showed:** Nobody could reach the active nodes, and standbys with sound chains never took over.

**Cause:** `tls.rs` looks only at the first certificate of the chain.

**Fix:** None yet. Checking the dates of every certificate would halt a sound node whose file also holds an expired one that
clients do not need, such as an old cross-signature. Verify the chain as a client would instead, and give up the role only if
that fails by a date.

**Test:** `known_issue_a_node_whose_intermediate_has_expired_halts`, expected to fail.

**Cost:** None.

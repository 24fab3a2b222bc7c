# A node keeps its role when its chain's intermediate expires

**Found by:** An independent test of restores and upgrades.

**How it showed:** Nobody could reach the active nodes, and standbys with sound chains never took over.

**Cause:** `tls.rs` looks only at the first certificate of the chain.

**Fix:** The node verifies its chain as a client would, with the system's authorities and `tls.ca_certificate`, and gives up its role
if that fails by a date. Checking the dates of every certificate would halt a sound node whose file also holds an expired one that
clients do not need, such as an old cross-signature.

**Test:** `a_node_whose_intermediate_has_expired_halts_unless_clients_can_do_without_it`, which was an expected failure.

**Cost:** A few signatures are checked each second. A node that does not trust its own authority halts for an expired cross-signature too.

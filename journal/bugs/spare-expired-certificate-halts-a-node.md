# A spare expired certificate halted a node

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** A valid chain also held an expired cross-certificate. A catalog without `tls.ca_certificate` halted, where
0.3.0 served.

**Cause:** With no root to verify against, every path fails, and the verifier reports an expiry if it met one on any of them.

**Fix:** Such a node halts only if its own certificate has expired, or every one of its issuer's, or if its chain used to lead to
one of the system's roots.

**Test:** `a_node_that_knows_no_authority_halts_only_if_its_own_issuer_has_expired`.

**Cost:** Without a root, an expired intermediate further up looks just like a spare one, so the node keeps its role. And a chain
whose only certificate for the node's issuer has expired halts it even if clients trust that issuer itself; the halt says to take
it out. `tls.ca_certificate` settles both.

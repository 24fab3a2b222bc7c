# A spare expired certificate halts a node (open)

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** A valid chain also held an expired cross-certificate. A catalog without `tls.ca_certificate` halted, where
0.3.0 served.

**Cause:** `tls.rs` cannot tell which certificates a client needs, where it has no root to verify against.

**Fix:** None yet.

**Test:** None yet.

**Cost:** None.

# A second upgrade can take no census of tokens (open)

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** A cluster went back to 0.2.0, and was upgraded again after as many changes of tokens. A later restore
revived a revoked analyst.

**Cause:** `take_census` in `old_place.rs` knows a census by its serial alone.

**Fix:** None yet.

**Test:** None, as it needs the older binary.

**Cost:** None.

# An outage in the upgrade's survey makes a sound source unsure

**Found by:** An independent test of restores and upgrades.

**How it showed:** The data store answered 503 for 40 s while an old source was surveyed. Its blocks stayed unsure, and an
unfinished run failed beyond resuming.

**Cause:** `unless_unreadable` in `stores.rs` asks whether the store is up only after the read has given up. If it is back by
then, the file is blamed.

**Fix:** None yet. Read the file again once the store has answered, and blame it only if the store answers before and after a
read that fails.

**Test:** None yet.

**Cost:** None.

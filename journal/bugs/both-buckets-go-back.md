# Both buckets go back together

This has no fix.

**Found by:** The project's own list of assumptions.

**How it shows:** With every node stopped, both buckets are put back to an earlier moment. The cluster starts, and serves the older rows.

**Cause:** Nodes keep nothing on their own disks. The two buckets then equal, byte for byte, those of a cluster that was stopped at that
moment, so no check can tell the two apart. A [mark in the data bucket](../restores.md) exposes a state that goes back alone.

**Test:** `both_buckets_going_back_together_is_noticed`, expected to fail.

# A resumed rerun vouches for a copy that was made before it (open)

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** Under 0.2.0 or 0.3.0, a rerun that mends a hole was cancelled, the table copied, and the rerun resumed.
After the upgrade, a run from the stale copy erased 2,000 of a target's rows. A table that is not stale is also refused as a
source, if its input was rerun unchanged and extended, and the first import has expired.

**Cause:** `makers` in `tracing_back.rs` asks whether a run has settled by now, and not whether it had when the copy read the
table.

**Fix:** None yet.

**Test:** None yet.

**Cost:** None.

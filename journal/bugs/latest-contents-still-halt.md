# A standby's takeover of older buckets halts the latest ones too (open)

**Found by:** An independent test of the fixes to restores.

**How it showed:** A former standby briefly took over on older buckets. The latest contents were brought back, as the hint
says, and every catalog still halted.

**Cause:** `remembered.rs` holds the state to that standby's note of a term that it never had.

**Fix:** None yet. `accept_older_state` goes on, and loses nothing.

**Test:** None yet.

**Cost:** None.

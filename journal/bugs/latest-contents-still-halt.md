# A standby's takeover of older buckets halts the latest ones too

**Found by:** An independent test of the fixes to restores.

**How it showed:** A former standby briefly took over on older buckets. The latest contents were brought back, as the hint
says, and every catalog still halted.

**Cause:** `remembered.rs` holds the state to that standby's note of a term that it never had.

**Fix:** A term without work [notes only what it has inherited](../restores.md#what-a-note-names). An earlier try let a node that halts take back its note,
unless it had been asked for a change. That [hid a loss](disowned-term-loses-commits.md).

**Test:** The three in `notes` that end in `_alone` and begin with a takeover. Two others had an idle term stand for a loss, and now make a change first.

**Cost:** See [the trial](tried-backup-halts-the-original.md).

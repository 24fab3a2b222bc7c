# A backup that the older release only opened counts as chosen

**Found by:** An independent test of restores and upgrades.

**How it showed:** 0.2.0 was started on the backup from before an upgrade, and given no command. The new release served that
state with no halt, and then halted on the upgraded one.

**Cause:** `was_abandoned_for` in `anchor.rs` takes any later version for use, and a takeover alone makes one.

**Fix:** None yet. Count only versions that change a table or a run, or always ask for `accept_older_state`. Either can halt
an upgrade that goes through today.

**Test:** None yet.

**Cost:** None.

# A standby does not look at its notes

**Found by:** An independent test of restores and upgrades.

**How it showed:** Both buckets went back, and the former standby started first. It served the older tables, and a revoked
analyst for 5 s. The catalog whose notes showed the loss stood by silently, and halted at the next failover.

**Cause:** `anchor.rs` reads the note only in `take_from_holder`.

**Fix:** None yet. Compare the note with a read-only view of the state at the start, and leave a mark that halts the active
node too. That view must not lag, or a sound standby would halt.

**Test:** `known_issue_a_standby_whose_notes_show_a_loss_halts_at_its_start`, expected to fail.

**Cost:** None.

# A backup that the older release had only opened counted as chosen

**Found by:** An independent test of restores and upgrades.

**How it showed:** 0.2.0 was started on the backup from before an upgrade, and given no command. The new release served that
state with no halt, and then halted on the upgraded one.

**Cause:** `was_abandoned_for` in `anchor.rs` takes any later version for use, and a takeover alone makes one.

**Fix:** The guess is gone: every state that lacks a marked change needs `accept_older_state`. Counting only changes to
tables would still take a trial with one run in it for a decision. With format 4, the guess would also have accepted any
backup of format 3, in a cluster that had been upgraded to that.

**Test:** `upgrades::a_backup_from_before_an_upgrade_halts_until_it_is_accepted`.

**Cost:** After going back to 0.1.0 or 0.2.0, the next upgrade halts once and names the number. 0.3.0 asks for it itself.

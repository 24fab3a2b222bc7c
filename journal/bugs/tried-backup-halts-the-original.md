# A backup that is tried with the original's notes halts the original (open)

**Found by:** An independent test of restores and upgrades.

**How it showed:** The trial ran on a spare store, with the same `notes_dir`. Back on the untouched store the nodes halted,
and an analyst who was revoked only in the trial stayed revoked. A machine that had run a trial, and then joined as a
standby, halted the running original.

**Cause:** Every byte that a node can read is the same after a trial as after a return to a store that the cluster has left.

**Fix:** None is possible for both. Notes for each address were tried, and [undone](return-to-a-former-store.md), since a
halt is the safer mistake. The halt names this cause. By default a trial's own settings file gives it its own notes.

**Test:** `known_issue_a_trial_that_shares_the_notes_leaves_the_original_alone`.

**Cost:** None.

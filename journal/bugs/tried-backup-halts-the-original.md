# A backup that is tried with the original's notes halts the original

**Found by:** An independent test of restores and upgrades.

**How it showed:** The trial ran on a spare store, with the same `notes_dir`. Back on the untouched store the nodes halted,
and an analyst who was revoked only in the trial stayed revoked. A machine that had run a trial, and then joined as a
standby, halted the running original.

**Cause:** Every byte that a node can read is the same after a trial as after a return to a store that the cluster has left.

**Fix:** A note names the state's [last work](../restores.md#what-a-note-names), so a trial that is only read leaves the original alone.
For one that makes a change, [no fix is possible](trial-looks-like-a-move.md). The halt names this cause. By default a trial's own settings file gives it its own notes.

**Test:** `a_trial_that_shares_the_notes_and_changes_nothing_leaves_the_original_alone`, and
`known_issue_a_trial_that_shares_the_notes_and_makes_a_change_halts_the_original`.

**Cost:** One more small record in each group of changes. Adding or revoking an analyst also writes to the state.

# A standby's takeover of older buckets halted the latest ones too

**Found by:** An independent test of the fixes to restores.

**How it showed:** A former standby briefly took over on older buckets. The latest contents were brought back, as the hint
says, and every catalog still halted.

**Cause:** `remembered.rs` held the state to that standby's note of a term that it never had.

**Fix:** A node that halts because a newer state exists puts back the notes that it had before its term. It does not if
it has been sent a request that may change something, since the latest contents would lose that change. Nor can a node that is
stopped before it learns of the newer state: to it, the return looks like any other loss. Both need `accept_older_state`.

**Test:** `notes::a_takeover_of_older_buckets_halts_the_latest_ones_only_if_it_was_asked_for_a_change`, and
`notes::a_takeover_that_halts_on_older_tokens_does_not_halt_the_latest_buckets`.

**Cost:** None. For the node that is stopped first, `notes::known_issue_a_takeover_of_older_buckets_that_is_stopped_halts_nobody`
is expected to fail.

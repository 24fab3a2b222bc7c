# A standby's takeover of older buckets halts the latest ones too (open)

**Found by:** An independent test of the fixes to restores.

**How it showed:** A former standby briefly took over on older buckets. The latest contents were brought back, as the hint
says, and every catalog still halted.

**Cause:** `remembered.rs` holds the state to that standby's note of a term that it never had.

**Fix:** None. `accept_older_state` goes on, and loses only what was done on the older buckets. We tried letting a node that
halts take back its note, unless it had been asked for a change. That [hid a loss](disowned-term-loses-commits.md), which is
worse than a needless halt, so it was undone. It also did nothing for a node that is stopped before it halts.

**Test:** In `notes`, these are expected to fail: `known_issue_an_idle_takeover_of_older_buckets_does_not_halt_the_latest_ones`,
`known_issue_a_takeover_of_older_buckets_that_is_stopped_halts_nobody` and
`known_issue_a_takeover_that_halts_on_older_tokens_does_not_halt_the_latest_buckets`.

**Cost:** None.

# Other half-refreshed joins that move with the clock were published

- **Found by:** An independent review of [an earlier fix](join-to-timed-picks-is-unmarked.md).
- **How it showed:** After a stopped refresh, each key's latest row up to `now()` was totalled with half of the keys, if it came from a `NOT EXISTS`, a Python `SOURCE` or a lookup.
- **Cause:** Times were compared only if a plan showed a pick from blocks.
- **Fix:** They are compared for any function that reads a table whole.
- **Test:** `a_stopped_refresh_of_rows_that_are_unbeaten_so_far_is_not_published`.
- **Cost:** Such a refresh must be finished before a total or a `publish`, even if no row can move.

# A half-refreshed join to picks that move with the clock was published

- **Found by:** An independent review of [an earlier fix](rows-that-move-with-the-clock-are-unmarked.md).
- **How it showed:** A refresh of the rows that were another table's latest up to `now()` failed in one bundle. The table was published with half of its keys.
- **Cause:** The bundles of such a join were compared only by the versions that they had read.
- **Fix:** Those that a run set out to write, and that still have an older run's `now()`, are a gap too. A filter of stored periods [came later](partial-run-of-a-join-or-rank-doubles-keys.md).
- **Test:** `a_stopped_refresh_of_a_join_to_timed_picks_is_not_published`.
- **Cost:** None.

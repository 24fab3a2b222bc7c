# A partial run of a join or of a stored rank doubled keys unseen

- **Found by:** Independent reviews of [an earlier fix](half-written-latest-rows-are-totalled-or-published.md).
- **How it showed:** After a run of only the new `--blocks` of a join to latest rows, or of `where place = 1`, a total counted keys twice. After a stopped refresh of the periods that hold `now()`, the table was published with keys missing.
- **Cause:** Stale bundles were recorded only for a bundled source whose own rows move. Only tables that were read whole could move a function's rows.
- **Fix:** One search names the inputs that move a function's rows, however they are read. A run records the bundles that it leaves stale in any of those. A function with `now()` that bounds one column from above and another from below counts as a filter of periods.
- **Test:** `a_run_of_only_the_new_blocks_doubles_the_rows_that_have_moved` and `a_stopped_refresh_of_the_periods_that_hold_now_is_not_published`.
- **Cost:** No record says which rows of a whole table changed. So after a partial run of such a join, a total or a `publish` needs a refresh first, even if no key had moved.

# Other moving rows fell out of a join

Since 0.8.0, [a proof](../proof-under-lag.md) has replaced picks.

- **Found by:** Independent tests of refresh and of upgrades.
- **How it showed:** A join lost keys, and the refresh exited 0, if its latest rows came from a stored rank or `lead`, a `NOT EXISTS` or a `LIMIT`; if rows moved before another source's start, or into its gap; and if a table of 0.6.0 had an update.
- **Cause:** Only totals that were read whole had their picks followed, and only beyond the sources' end. A replay took its picks from its origins, which may have recorded none.
- **Fix:** Picks are followed into bundled sources too, and include marks, unbeaten rows and first rows. Any block counts that the total has gained and a source lacks. A replay takes its picks from its own check.
- **Test:** In `stages::picks`: `latest_rows_of_any_form_wait_in_a_join_by_their_block`, `rows_wait_before_another_sources_start_and_in_its_gap` and `an_update_hides_no_picks_of_a_function_without_a_plan`.

# Four fixes of totals and publishes went too far

- **Found by:** An independent review of this release's fixes.
- **How it showed:** A join to a daily average was blocked under a lag. A table of final blocks could not inherit a unique hash. A rebuild with an old list could be published only once. A Python edit to floats failed in mid-run, where it had been refused.
- **Cause:** Any function of a time counted as a row's place, and any filter by a total as a total. A list that both tables had read counted as a copy. An edit's sample was judged as a refresh's is.
- **Fix:** Only the very block or timestamp places a row. A key is refused only where a table gains blocks. What both tables have read whole is left out. Only a redo or refresh has its numbers cast.
- **Test:** In `refresh::sources`: `a_join_waits_for_a_lag_if_it_is_by_a_latest_time_but_not_if_by_a_period`, `a_table_of_final_blocks_inherits_a_unique_hash`, `a_table_is_rebuilt_twice_with_a_list_that_was_once_totalled_from_it` and `an_edit_in_python_is_refused_other_types_though_its_sample_fits`.
- **Undone:** Passing over a list that both tables had read let a second copy of a total be published over the first one's fix, as an independent test found (`a_second_copy_of_a_total_is_not_published_over_the_first`). [A narrower fix](second-rebuild-with-a-list-is-refused.md) followed.

# Some ways to ask for a latest row looked like a plain filter

Since 0.8.0, [a proof](../proof-under-lag.md) has replaced picks.

- **Found by:** An independent review of [the rule of picks](join-by-a-latest-value-loses-keys.md).
- **How it showed:** While a source lagged, a join lost keys and its refresh exited 0, if it asked `block_number > last - 1`, tested a stored rank or `lead` with `OR`, `IN` or `>`, or read it through a table with blocks that renamed it.
- **Cause:** Any arithmetic hid a bound, only some tests of a constant counted, and no record said where the values of a bundled source went.
- **Fix:** A value keeps its origin and the constant that is added to it, and the catalog adds those up across tables. Every test of a constant is recorded with its direction, and a stored column says whether it is a flag, a rank, a period's end or a distance. A run records what it takes from a bundled source, if that has any pick. A new column from Python, or from a total within a bundle, may be any of its source's.
- **Test:** In `stages::picks`: `a_bound_that_is_computed_from_a_pick_waits_for_a_lagging_source`, `any_test_of_a_stored_rank_or_lead_waits_for_a_lagging_source`, the four that end in `that_renames_it`, and `a_rolling_window_does_not_wait_for_a_lagging_source`.
- **Cost:** Each open searches its bundled sources once more. A filter by such a new column waits too: `known_issue_a_fix_reaches_a_filter_by_a_column_that_python_adds_beside_a_rank`.
- **Tried:** Letting a rolling window wait if it is narrower than the lag. Its unit is unknown, so that blocked a filter of the last 25 serial numbers. A window stays a plain filter.

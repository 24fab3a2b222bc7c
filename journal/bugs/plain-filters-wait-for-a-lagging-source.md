# Plain filters waited for a lagging source

Since 0.8.0, [a proof](../proof-under-lag.md) has replaced picks.

- **Found by:** Independent reviews of [the rule of picks](join-by-a-latest-value-loses-keys.md).
- **How it showed:** A fix could not reach a join with `until - block_number <= 25`. A Python function is still blocked if its `SOURCE` has a rolling window. A join to a `min` is still blocked if a shorter list drops rows.
- **Cause:** A `lead` counted as a rank, and the copy of a condition below a join as an equality of its columns. Nothing was recorded of a `SOURCE`.
- **Fix:** Only tests that can single out the last row follow a `lead`, and the copy is passed over. A Python run records the picks of its `SOURCE`.
- **Test:** In `stages::picks`: `a_fix_reaches_plain_filters_of_stored_leads_and_ranks_while_a_source_lags` and `python_waits_if_it_is_given_a_latest_value`.
- **Tried and undone:** Doubting only the values that Python is given. An independent review showed that it then lost keys wherever a plan hides its pick: `known_issue_a_rolling_window_in_python_does_not_wait_for_a_lagging_source`.
- **Still open:** `known_issue_a_shorter_list_reaches_a_join_to_a_minimum_while_a_source_lags`. Both the list and the minimum have changed, and no record says which took the row. If a changed list excused the loss, a key whose lowest price had moved would be lost with it.

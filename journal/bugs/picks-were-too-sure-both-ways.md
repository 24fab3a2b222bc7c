# The rule of picks was too sure both ways

Since 0.8.0, [a proof](../proof-under-lag.md) has replaced picks.

- **Found by:** An independent review of that fix.
- **How it showed:** A join by an equal block lost keys again if its total used an array, a count as a rank, or a distance. And a fix could not reach a join through a table of pools to one of tokens, while a source lagged.
- **Cause:** What the plan did not recognise counted as safe, and any equality to a total as a pick.
- **Fix:** Both are now in doubt: any block that a total copies, a match among whole tables, and a `min`. Such a run fails only where rows go whose own input has not changed. With `--skip-gaps` it commits nothing then, since a part would double keys.
- **Test:** In `stages::picks`: `a_block_in_a_total_counts_as_picked_however_its_row_was_chosen` and `a_fix_reaches_joins_by_keys_and_plain_filters_while_a_source_lags`.

# Some generated refresh histories are blocked (open)

**Found by:** The oracle of refreshes, with `REBUNDLE_REFRESH_SEEDS=200:1800` on 7c88d767.

**How it showed:** 15 of 2,400 histories were blocked, and none had wrong rows.

**Cause:** About 23,000 more histories showed these. Seeds with `+` count from 1000000000.

| Seeds | Cause | State |
|---|---|---|
| 662, 684 | [An unchanged table between](unchanged-table-between-blocks-a-refresh.md) | Fixed |
| +425, +622 | [Retracted rows counted as lost](retracted-rows-count-as-lost.md) | Fixed |
| +1082, +1327 | [An edit of some blocks](partial-edit-blocks-a-total.md) | Open |
| 9762, +6020 | An import gains rows during the refresh, and a table between catches up with the same rows | Open |
| +929 | An edit between a reorg and its refresh meets the shrink guard | A known issue |
| +4807 | The oracle's functions do not show their picks, as Python's do not | A known issue |
| +134, +171 | The oracle's driver did not tell the check of forks what is stale, as the server does | Corrected |
| +2740 | It did not tell that a left join to totals keeps its rows' blocks | Corrected |
| +786, +2551 | Its model took the end of a table that is read whole, or of an import's rows, for that of a source | Corrected |
| 2499, +3416, +10324 | Its model keeps a choice whose doubt is undone, takes an empty bundle for an unmade one, or misses a sound doubt | Open |

**Fix:** For 9762, a try left fresh tables out of the rule on gained rows, and repeated refused passes. It eases a guard, and was left
out for want of an independent review.

**Test:** `known_issue_a_refresh_goes_on_once_a_table_between_has_caught_up_with_the_same_rows`.

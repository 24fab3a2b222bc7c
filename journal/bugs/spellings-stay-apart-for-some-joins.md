# Spellings stayed apart for some joins

**Found by:** An independent test of fixes.

**How it showed:** An as-of join got part of a sum. A join to a `ROLLUP` doubled rows, and so did one to a window that was
filtered after it.

**Cause:** Spellings were merged only for plain joins, plain groups, and filters below the join.

**Fix:** All three are merged too.

**Test:** `spellings_are_merged_for_as_of_joins_rollups_and_later_conditions`

**Cost:** None.

**Again:** An independent review found rows doubled beside a running `sum`, whose rewrite puts a projection between two windows.
The search for tested windows now passes those.

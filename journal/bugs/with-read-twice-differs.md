# A `WITH` that was read twice had other rows each time

- **Found by:** An independent test of SQL models.
- **How it showed:** `WHERE usd = (SELECT max(usd) FROM v)` found no row. A top two with ties was one pair as a filter, and another in a join.
- **Cause:** Each use is computed anew, with its own columns and its own order of rows.
- **Fix:** Before the copies part, ties are broken by the rows' values, and doubles are added exactly. [The design](../repeated-plans.md) lists what is left.
- **Test:** `a_total_of_doubles_equals_itself_wherever_it_is_read` and `ties_fall_one_way_wherever_a_with_is_read`.
- **Cost:** Such a `WITH` sorts by more keys, and its totals of doubles have no vectorised kernel. Not measured.

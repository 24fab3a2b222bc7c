# Rows that tied in a `SOURCE`'s `ORDER BY` came in an order that followed the spills

- **Found by:** An independent test of the core.
- **How it showed:** A running balance in Python differed between two runs, if another run held a lookup in the slot.
- **Cause:** The sort was stable only in memory. Over a union or a group, its input had no fixed order either.
- **Fix:** A spilled row has its run's number as a last key. Where the input does not follow the files, a `SOURCE`'s sort breaks ties by its other columns. Doing that always would have changed the rows of functions that never spilled.
- **Test:** `a_sort_that_spills_keeps_the_order_of_ties`, `ties_of_a_sources_order_follow_its_files_or_else_its_columns`.
- **Cost:** Four bytes for each spilled row.

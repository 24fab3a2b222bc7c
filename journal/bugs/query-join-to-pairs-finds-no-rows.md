# `query` lost the rows of a join to groups by two namesakes

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** No rows, where a run gave the right ones.
- **Cause:** With several partitions, DataFusion reorders the keys and puts them back by name.
- **Fix:** That step is left out, which may cost `query` one more repartition.
- **Test:** `groups_by_two_namesakes_may_be_joined_in_either_order`.

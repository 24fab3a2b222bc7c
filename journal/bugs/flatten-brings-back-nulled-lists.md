# `flatten` brought back the items of null lists

- **Found by:** An independent test of the faults on DataFusion's tracker.
- **How it showed:** `flatten(array_agg(CASE WHEN ok THEN ids END))` had the items of every row.
- **Cause:** It joins offsets, and never looks at the inner nulls.
- **Fix:** Null lists are removed first.
- **Test:** `flatten_takes_nothing_from_a_null_list`.
- **Cost:** A copy of the items.

# A pandas index with a column's name was dropped

- **Found by:** An independent test of the clients.
- **How it showed:** `groupby([block, df.value > 5])[["value"]].sum()` was committed without its second key.
- **Cause:** pyarrow gives such a level the name of an unnamed one, and those were dropped.
- **Fix:** It is dropped only if it equals the column. Otherwise the output is refused.
- **Test:** `mistakes_are_refused_at_submit_and_leave_nothing`. These cases were not run without the fix. The first script
  failed before it, and passes.
- **Cost:** None.

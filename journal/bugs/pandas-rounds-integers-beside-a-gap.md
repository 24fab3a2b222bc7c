# pandas rounds integers beside a gap that it makes itself (partly open)

- **Found by:** An independent test of Python functions.
- **How it showed:** `pd.DataFrame(rows)` and a left merge rounded amounts beyond 2^53 beside a missing one, and `.astype('Int64')` stored them.
- **Cause:** Only the conversions from and to Arrow were checked.
- **Fix:** pandas' cast to integers fails for doubles of 2^53 or more beside a null. The doubles can still be stored as such, or cast after `fillna` or by pyarrow.
  Refusing every such cast would fail `(price * 1e18).astype('int64')`. Keeping the integers would take a patch in each place where pandas makes a gap, some of them native. That was not built.
- **Test:** The cases "may be rounded integers" in `python_types`, and the `known_issue_` test there.
- **Cost:** Computed doubles of that size beside a null must be cast by pyarrow.

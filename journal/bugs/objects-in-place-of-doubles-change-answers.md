# Integers that reached numpy and pandas as objects changed other answers

- **Found by:** An independent review of [the fix for rounded integers](pyarrow-rounds-a-single-column.md). No release had this.
- **How it showed:** With a null beside an amount beyond 2^53, `np.sort` and `np.median` gave nonsense, `np.nan_to_num` left the NaN, and `sum(numeric_only=True)` passed over the column, all with exit 0. `abs`, `diff`, `nlargest` and a division by zero failed, and named no cause.
- **Cause:** Such a column had the dtype `object`. NaN among objects has no order, and pandas takes the column for no number.
- **Fix:** The conversion is refused again, with a hint, and now also for a single column. Only lists and structs in pandas, which are objects anyway, keep Python's integers. `np.asarray(column, dtype=float)` asks for doubles, and gets them.
- **Test:** The cases "would round" in `a_conversion_with_a_schema_or_by_column_changes_no_value`.
- **Cost:** A table's `to_pandas()` was refused over such a column even if the function never used it, until that got [a type of its own](unused-integers-refuse-a-frame.md).

# pandas and numpy changed values by ways that were not checked

Found by an independent test of Python functions.

**How it showed.** `to_pandas()` rounded 10^18 + 1 beside a null, and `.astype("Int64")` then hid that. A null in a list from DuckDB's `.df()` became 0. An address that ends in a zero byte was cut short by `np.where` and a frame's constructor.

**Cause.** Only the way from pandas to Arrow was checked, masks were not looked at, and the constructors make objects of padded bytes before pyarrow sees them.

**Fix.** A table's `to_pandas()` fails where an integer really changes, as DuckDB's `.df()` does. Masked lists, padded bytes in the constructors of pandas and Polars, and numpy's text with a zero are refused.
Giving such a column pandas' `Int64` instead was rejected: its comparisons treat a null otherwise, and only in the batches that have a large value.

Single columns, lists and structs were [mended later](pyarrow-rounds-a-single-column.md).

**Test.** The cases in `python_types` that begin with `to_pandas`, `.df()`, `np.where` and text with a zero.

**Cost.** A function that converts such a column without using it now fails, with the ways on. One `min_max` for each 64-bit column that has a null.

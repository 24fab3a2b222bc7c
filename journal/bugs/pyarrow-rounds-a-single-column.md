# pyarrow rounded the integers of a single column, a list or a struct

- **Found by:** An independent test of Python functions, and a review of its fix.
- **How it showed:** `batch['wei'].to_pandas()` rounded 2^60 + 1 beside a null, and so did any list or struct. The first fix also refused a table's `to_pandas()` over such a column that the function never used.
- **Cause:** A column's methods are native, and Python lets nobody set them. A refusal at the conversion cannot know what will be used.
- **Fix:** The flag that makes a native type immutable is lifted while its method is wrapped. A column that would change is refused, but for a list or a struct in pandas, which gets Python's integers. Giving those to every column [changed other answers](objects-in-place-of-doubles-change-answers.md). pandas' `Int64` compares otherwise with a null, and numpy's `longdouble` is unknown to Arrow.
- **Test:** `integers_beside_a_null_reach_pandas_and_numpy_whole_in_lists_and_when_asked`. The wrappers were also tried by themselves on Python 3.10 with numpy 1.26, and on 3.14.
- **Cost:** The refusal over an unused column was [mended later](unused-integers-refuse-a-frame.md). The runner needs `ctypes`.

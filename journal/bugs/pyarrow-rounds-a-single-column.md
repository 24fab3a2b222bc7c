# pyarrow rounded the integers of a single column, a list or a struct

- **Found by:** An independent test of Python functions, and a review of its fix.
- **How it showed:** `batch['wei'].to_pandas()` rounded 2^60 + 1 beside a null, and so did any list or struct. The first fix also refused a table's `to_pandas()` over such a column that the function never used.
- **Cause:** A column's methods are native, and Python lets nobody set them. A refusal at the conversion cannot know what will be used.
- **Fix:** The flag that makes a native type immutable is lifted while its method is wrapped. A column that would change gets Python's integers, which compare with a null as doubles do with NaN. pandas' `Int64` does not, and numpy's `longdouble` is unknown to Arrow.
- **Test:** `integers_beside_a_null_reach_pandas_and_numpy_whole`. The wrappers were also tried by themselves on Python 3.10 with numpy 1.26, and on 3.14.
- **Cost:** `np.log` and `np.isnan` fail on such a column until it is cast. The runner needs `ctypes`.

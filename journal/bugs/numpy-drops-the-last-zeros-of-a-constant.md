# numpy dropped the last zeros of a constant

- **Found by:** An independent review of the fixes for Python.
- **How it showed:** `np.where(mask, ZERO_ADDRESS, column)` stored empty bytes, and `array == ADDRESS` missed one address in 256.
- **Cause:** numpy makes padded bytes of the constant before it meets the column's objects.
- **Fix:** Its comparisons, and 21 functions that take values, are given objects instead. Each wrapper equals its original, so other libraries still find their own version. Padded bytes that meet objects are refused if they may have lost zeros.
  `np.array` and ufuncs stay as they are. Libraries test a ufunc's type, and `np.array` of bytes is how padded bytes are asked for.
- **Test:** `numpy_keeps_the_last_zeros_of_a_constant`, and the `known_issue_` test below it.
- **Cost:** 1 to 4 microseconds for each such call, on a busy machine. A small merge and sum in pandas took 6% longer in one measurement.

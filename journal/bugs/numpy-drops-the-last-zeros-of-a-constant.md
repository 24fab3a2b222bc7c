# numpy dropped the last zeros of a constant

- **Found by:** An independent review of the fixes for Python.
- **How it showed:** `np.where(mask, ZERO_ADDRESS, column)` stored empty bytes, and `array == ADDRESS` missed one address in 256.
- **Cause:** numpy makes padded bytes of the constant before it meets the column's objects.
- **Fix:** Its comparisons, and 21 functions that take values, are given objects instead. Each wrapper equals its original, so other libraries still find their own version. Padded bytes that meet objects are refused if they may have lost zeros.
  The wrappers of `np.equal` and `np.not_equal` also pass for ufuncs.
  `np.array([ADDRESS])` stays as it is. Afterwards its bytes equal those of a shorter value, so only the constructor could tell. We wrapped it in a trial: `bytes(array)` then gave pointers, where it is right now,
  and each `np.asarray` took 2 to 3 microseconds for 0.2. Such an array is refused when it enters a frame, so only its own items are cut.
- **Test:** `numpy_keeps_the_last_zeros_of_a_constant`, and the `known_issue_` test below it.
- **Cost:** 1 to 4 microseconds for each such call, on a busy machine. A small merge and sum in pandas took 6% longer in one measurement.

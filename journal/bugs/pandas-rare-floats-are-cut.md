# A half or long float beside integers lost its fraction

**Found by:** An independent test of Python functions.

**How it showed:** An object column of `3` and `np.float16(1.5)` was stored as 3 and 1. So with `np.longdouble`, and
`np.complex64` lost its imaginary part.

**Cause:** Every `numbers.Number` counted as one kind, which pyarrow was trusted to convert exactly or not at all.

**Fix:** The kind lists its types: `int`, `float`, `Decimal`, numpy's integers and `float32`. Any other beside them makes
mixed objects, which are refused. I tried every pair of 34 numbers and times, bare, in lists and in arrays. Only durations,
which tables refuse, still change.

**Test:** `a_column_that_would_lose_its_meaning_is_refused_by_name`.

**Cost:** A `float16` beside doubles, which was stored exactly, is refused too.

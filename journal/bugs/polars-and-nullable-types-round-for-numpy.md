# Polars and pandas' nullable types rounded integers for numpy

- **Found by:** An independent review of the fixes for Python.
- **How it showed:** `to_numpy()`, `np.asarray` and `np.where` rounded 2^60 + 1 beside a null, in a column of Polars, of `ArrowDtype` or of `Int64`.
- **Cause:** Only pyarrow's own conversions were checked.
- **Fix:** These fail too, unless doubles are asked for. A first try also refused pandas' own calls, and so `np.log`, `replace` and `astype('Int64')`. Those pass, but for a ufunc that gives integers.
- **Test:** The cases "numpy would round" in `python_types`.
- **Cost:** A function that wants such doubles must ask with `dtype=float`.

# The guard of numpy's bytes gave pointers, and refused sound tests

- **Found by:** An independent review of the fixes for Python. No release had it.
- **How it showed:** `np.full(n, ADDRESS).tobytes()` gave pointers if the address ended in a zero byte. `np.isin(symbols, np.array([b'ETH', b'USDC']))` was refused.
- **Cause:** Such a constant is [turned into objects](numpy-drops-the-last-zeros-of-a-constant.md). And all padded bytes that met objects were refused if one was short.
- **Fix:** `tobytes`, `view`, `np.frombuffer` and `pa.py_buffer` give the padded bytes of such objects. A comparison is refused only if an object matches, and there is a sign of lost zeros: it is empty or ends in one, or no padded value fills its width.
  Leaving `np.full` and `np.where` alone would need no patch, but their items would be cut again. `memoryview(array)` and `bytes(array)` still give pointers, since pandas' native code reads objects through the same buffer.
- **Test:** `numpys_padded_bytes_work_as_they_do_elsewhere`.
- **Cost:** Four more wrapped functions.

# `bytes(12) + addresses` added nothing (open in numpy)

- **Found by:** An independent test of Python functions.
- **How it showed:** An address that was padded to a topic in pandas or numpy kept its 20 bytes, and the run exited 0.
- **Cause:** numpy [drops a constant's last zeros](numpy-drops-the-last-zeros-of-a-constant.md) in `+` too.
- **Fix:** pandas' arithmetic is given the constant as an object. Wrapping numpy's own `+` was built and undone: numpy could no longer reuse a temporary array, and `a * 2 + a + a` on 65,536 doubles took 490 microseconds for 36.
- **Test:** The cases with `+` in `python_types`.
- **Cost:** One more of pandas' private functions is wrapped.

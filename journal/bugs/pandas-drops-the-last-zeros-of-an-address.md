# pandas dropped the last zeros of an address

**Found by:** An independent review of the fixes, which compared them with 0.8.0.

**How it showed:** `to_address.fillna(ZERO_ADDRESS)` stored empty bytes. `address.isin([...])` and `replace` missed every address that ends in a zero byte, which is one in 256. The runs ended done.

**Cause:** pandas gives such constants to numpy, which makes padded bytes of them. No padded array is left by the time that the frame is checked.

**Fix:** The five functions of pandas that do so are given objects instead. A refusal would have failed ordinary work. numpy's own were [mended later](numpy-drops-the-last-zeros-of-a-constant.md).

**Test:** `pandas_keeps_the_last_zeros_of_an_address_that_it_seeks_or_fills_in`.

**Cost:** It rests on pandas' private functions, so the test must pass with each new release of it.

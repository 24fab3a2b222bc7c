# Bytes from pandas 2 were cut at their first zero

- **Found by:** An independent test of the clients.
- **How it showed:** After `.astype(bytes)`, an address was stored only up to its first zero byte.
- **Cause:** The column has numpy's type `S20`, which pyarrow reads as C strings.
- **Fix:** It is refused. Converting it would not do, since numpy drops the zeros at a value's end.
- **Test:** `values_that_arrow_would_change_are_refused_or_stored_exactly`. It fails without the fix.
- **Cost:** None.

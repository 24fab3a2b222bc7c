# An address cast to text gave null or NUL characters

**Found by:** An independent test of SQL.

**How it showed:** `TRY_CAST(e.who AS VARCHAR)` committed null, and twenty NULs for the zero address.

**Cause:** Any binary but a number was read as UTF-8.

**Fix:** A cast to text is refused for what is known to be an address, a topic or a hash, also in a list or a struct.
Other binary may hold UTF-8, as a token's symbol does, and `CAST` reads it as before. [`TRY_CAST`](try-cast-of-an-address-is-null.md) was mended later.

**Test:** `no_cast_takes_bytes_for_text_or_text_for_bytes`. It failed on the code before the fix.

**Cost:** None.

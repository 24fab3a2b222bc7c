# `TRY_CAST` of an address under another name gave null

**Found by:** A review of [an earlier fix](address-cast-to-text.md).

**How it showed:** `TRY_CAST(sender AS TEXT)` committed null in every row.

**Cause:** Only names such as `address` said that bytes are no text.

**Fix:** `TRY_CAST` to text is refused for any binary of a table, which may be either. `CAST` still reads UTF-8, and fails on an address. Failing only on
values of 20 or 32 bytes would have let anyone fail a bundle with a token's name.

**Test:** `a_try_cast_gives_no_nulls_for_an_address_under_any_name`. It failed on the code before the fix.

**Cost:** For null on invalid UTF-8, write `TRY_CAST(unhex(hex(x)) AS TEXT)`.

# `0x` text cast to a double was null

**Found by:** An independent test of SQL.

**How it showed:** `TRY_CAST(value AS DOUBLE)` committed null in every row.

**Cause:** Hex was turned into digits only for integers and decimals.

**Fix:** It is for every type of number.

**Test:** `hex_text_is_read_as_its_number`. It failed on the code before the fix.

**Cost:** None.

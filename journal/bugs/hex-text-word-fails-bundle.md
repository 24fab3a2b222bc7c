# Hex text failed where its bytes did not

**Found by:** An independent test of SQL.

**How it showed:** `to_uint256(data)` failed on empty or long text, and `to_int256` on a negative word.

**Cause:** Text was read as a number without a width.

**Fix:** No bytes, a word, or more than a word give what the binary gives. Fewer digits stay a quantity without a sign,
as nodes write it.

**Test:** `hex_text_is_read_as_its_number`. It failed on the code before the fix.

**Cost:** None.

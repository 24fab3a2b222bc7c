# Hex text was taken for the bytes of its characters

**Found by:** An independent test of SQL.

**How it showed:** In a cast, a list, a struct, `nvl2` or `lag`, an address as text became 42 bytes.

**Cause:** Only a constant with `0x`, and only top-level operands, were refused.

**Fix:** Every [implied cast](../implied-casts.md) must keep its value. A written cast to binary is refused unless its
text is a constant that is no hex.

**Test:** `no_cast_takes_bytes_for_text_or_text_for_bytes` and `an_implied_cast_that_would_change_a_value_is_refused`.
It failed on the code before the fix.

**Cost:** The UTF-8 of a column needs `unhex(encode(x, 'hex'))`.

# Hex text was missed in another spelling

**Found by:** An independent test of SQL.

**How it showed:** An address without `0x`, or a lower-case prefix of checksummed text, matched nothing.

**Cause:** A constant was hex only with `0x`, and case was ignored only if the constant had capitals.

**Fix:** Both sides are compared in [one spelling](../spellings.md). `LIKE`, `starts_with`, `ends_with`, `contains` and
`strpos` ignore case whenever their constant is a piece of hex.

**Test:** `an_address_equals_itself_in_any_spelling` and `a_piece_of_hex_is_found_in_any_case`. It failed on the code
before the fix.

**Cost:** See [the costs](../spellings.md#costs).

# A `BIGINT` among doubles was rounded, and then taken for exact

**Found by:** An independent test of the Trino dialect.

**How it showed:** `to_uint256(least(wei, 5e18))` stored 1234567890123456768 for 1234567890123456789.

**Cause:** The integer's cast to a double is added later, so the result counted as a stored double.

**Fix:** A choice, a list or a union that makes doubles of 64-bit integers, wide decimals or text counts as rounded.

**Test:** `an_integer_that_is_chosen_among_doubles_keeps_its_digits_or_fails`. The same wrong value showed on a cluster before the fix.

**Cost:** From 2^53 on, such a value fails where its last digits matter, even if the double was the one chosen. That was [narrowed later](integer-among-doubles-is-refused.md).

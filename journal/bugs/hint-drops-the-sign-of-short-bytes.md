# A hint dropped the sign of short bytes

**Found by:** A trial that followed each hint.

**How it showed:** `int256_to_decimal(substr(data, 1, 16))` advised `to_uint256`, which made each negative amount null. So did a comparison.

**Fix:** The conversion names the function of its own sign, and the comparison names both.

**Test:** `the_hint_for_short_bytes_keeps_their_sign`

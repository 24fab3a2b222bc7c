# A total could not move from bare hex to `0x` hex

**Found by:** An independent review of the comparison of exports.

**How it showed:** The run failed with "would get other values", if any value had no letter.

**Cause:** `1234` was hashed as a number, and `0x1234` as bytes.

**Fix:** A `0x` does not count, and bytes whose hex has no letter are hashed as that number.

**Test:** `hex_without_a_letter_is_the_same_in_any_spelling`.

**Cost:** 12 equals `0x12`. That misleads only if a whole bundle's numbers have just gained the prefix.

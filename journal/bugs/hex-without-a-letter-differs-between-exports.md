# A total could not move from bare hex to `0x` hex (open)

**Found by:** An independent review of the comparison of exports.

**How it showed:** The run failed with "would get other values", if any value had no letter.

**Cause:** `1234` was hashed as a number, and `0x1234` as bytes.

**Tried:** To let no `0x` count. Another review showed that an export with `1` for `0x1` in some blocks then took their rows, so it was undone.
A fix must know each column's kind in both exports.

**Test:** `known_issue_hex_without_a_letter_may_gain_its_0x`, and `digits_are_not_the_same_with_and_without_0x`.

**Cost:** None.

# `int256_to_text` made -1 of an unlimited approval

**Found by:** An independent test of SQL.

**How it showed:** A decoded `uint256` of 2^255 or more became negative.

**Cause:** The operand's type chose the conversion only if it was signed.

**Fix:** It always does.

**Test:** `a_word_keeps_its_value_and_its_sign`. It failed on the code before the fix.

**Cost:** None.

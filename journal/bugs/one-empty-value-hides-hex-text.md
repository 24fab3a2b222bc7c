# One empty value hid hex text

Found by an independent test of imports. A binary `data` column held hex text and one empty value. Every amount decoded
to null.

**Cause.** An empty lower bound has no `0x`, so the column counted as bytes.

**Fix.** An empty bound tells nothing, and the values are read. A column that is hex text in one file and bytes in
another is refused.

**Test.** `hex_text_is_found_whatever_the_statistics_say`. It fails on 0.2.0.

**Cost.** Such a column is read in full at import.

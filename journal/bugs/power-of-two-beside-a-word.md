# `power(2, 96)` was unequal to 2^96

**Found by:** An independent test of SQL.

**How it showed:** A double beside a word was read by its first 17 digits.

**Cause:** It went through its shortest text.

**Fix:** A large double counts by its bits. Reading all of them so would have broken `power(10, 24)`, which 0.2.0 read
as meant. So one that has at most 15 digits, and is rounder in decimal than in binary, still counts by its digits.

**Test:** `a_word_keeps_its_value_and_its_sign`. It failed on the code before the fix.

**Cost:** None.

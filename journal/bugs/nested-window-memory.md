# `lag` of a struct killed the slot

**Found by:** An independent test of the limits.

**How it showed:** Over one partition of a million rows. The same bytes in a plain column passed.

**Cause:** Each value was a slice that brought along every buffer of [an input that only grew](row-number-of-hot-block-kills-slot.md).

**Fix:** That input is compacted at any depth, and so is each function's output.

**Test:** `a_long_partition_keeps_none_of_the_rows_that_have_passed`. It failed on the code before the fix.

**Cost:** A copy of the output.

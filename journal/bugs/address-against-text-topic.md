# An address never matched a topic stored as text

**Found by:** An independent test of SQL.

**How it showed:** `topic1 = '0xa0b8...'` on hex text matched nothing, and the run was `done`.

**Cause:** Only binary columns had a width, so text was tried in other cases but never padded.

**Fix:** Both sides are compared in [one spelling](../spellings.md).

**Test:** `an_address_equals_itself_in_any_spelling`. It failed on the code before the fix.

**Cost:** See [the costs](../spellings.md#costs).

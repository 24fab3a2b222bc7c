# A list of tokens missed checksummed text

**Found by:** An independent test of the clients.

**How it showed:** A lower-case list with a row for `ETH`, or joined by `USING`, matched nothing.

**Cause:** Columns were supposed to be in lower case, and a list lost its kind beside other text.

**Fix:** Both sides are compared in [one spelling](../spellings.md). `USING` was refused for constants with capitals,
and now matches, so that test changed.

**Test:** `an_address_equals_itself_in_any_spelling` and `tables_are_matched_by_an_address_in_any_spelling`. It failed
on the code before the fix.

**Cost:** See [the costs](../spellings.md#costs).

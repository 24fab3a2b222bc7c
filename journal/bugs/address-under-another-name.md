# An address under another name missed its topic

**Found by:** An independent test of SQL.

**How it showed:** A column named `to` or `recipient` matched neither a topic nor a padded address.

**Cause:** An address was known only by its column's name.

**Fix:** Both sides are compared in [one spelling](../spellings.md). No kind is stored with the table.

**Test:** `an_address_equals_itself_in_any_spelling` and `tables_are_matched_by_an_address_in_any_spelling`. It failed
on the code before the fix.

**Cost:** See [the costs](../spellings.md#costs).

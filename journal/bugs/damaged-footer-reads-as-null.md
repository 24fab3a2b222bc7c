# A damaged footer made a column null

**Found by:** An independent test of the store.

**How it showed:** One bit flipped in a column's name in a target's footer. `query` gave nulls, and a run committed
them.

**Cause:** Only pages had a CRC, and a column that a file lacks is taken for one that was added later.

**Fix:** The writer and the import record the footer's CRC-32 beside the ETag, and each scan checks it. A file without
one, from an earlier release or listed over HTTP, gets a weaker check: each column chunk repeats its column's name, so a
name that the chunks have and the schema lacks is damage. Other damage to such a footer is found only by its own
consistency, or by `verify`.

**Test:** `a_damaged_footer_is_not_read_as_other_rows` flips a bit in each byte of a footer. It failed with the check
switched off.

**Cost:** About 24 bytes for each file in the catalog and in listings.

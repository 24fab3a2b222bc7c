# A new export that filled in or padded its keys was refused

**Found by:** An independent test of imports and reorgs.

**How it showed:** It had a `chain_id` in the place of nulls, or `0x0001` for `0x1`, and was said to lack every row.

**Cause:** Rows were sought by the exact values of their keys.

**Fix:** A key's text is compared without leading zeros. Beside the index, a column is no part of the key if the old files have nulls in it.

**Tests:** `a_new_export_may_fill_in_or_pad_its_keys`.

**Cost:** Those columns of the old files are read once more.

# Doubled rows without a key passed if they differed in a column

**Found by:** An independent test of imports.

**How it showed:** Two exports of a table without a key shared some blocks, and a column had been corrected in between. Both
were imported.

**Cause:** Without a key, only equal rows are copies. Columns such as `extracted_at` are left out of the comparison, by name.

**Fix:** Only [one export](../exports.md) may share a block.

**Test:** `doubled_rows_that_differ_in_a_column_are_refused`.

**Cost:** Unrelated files without a key that overlap need `--allow-duplicates`.

# A file that lacked a column cleared a table's values

**Found by:** An independent test of spoilt exports.

**How it showed:** One file of a new export lacked a column. The rerun put nulls over 300 of 600 values, with exit 0.

**Cause:** The export had the old one's counts, so it stood for it, and nothing was compared.

**Fix:** A census records the blocks of such files, and the output is compared where they are new. To refuse the import would stop every dataset that has gained a column.
An append that brings a column marks the earlier files too, which counts only against tables of another import.

**Test:** `an_export_with_a_file_that_lacks_a_column_clears_no_values`.

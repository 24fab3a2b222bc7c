# A lookup could not follow its emptied table

- **Found by:** An independent test of connectors.
- **How it showed:** A blocklist kept its last entry, even with `--replace`.
- **Cause:** A snapshot without files was refused.
- **Fix:** A lookup gets one empty file with the table's columns.
- **Test:** `a_lookup_follows_its_table_to_no_rows_and_back`.

# Column mapping outgrew an import's request

- **Found by:** An independent test of connectors.
- **How it showed:** A Delta table with about two million columns in all its files was refused.
- **Cause:** The request for a draft repeats each file's names, and has no pages.
- **Fix:** Beyond 16 MiB of names the command makes the draft, and sends the import in pages. Listings and tasks still repeat the names, so a listing's limit of 896 MiB applies, and one bundle with 130 MiB of them outgrows a slot.
- **Test:** `renamed_columns_do_not_limit_a_tables_files`.

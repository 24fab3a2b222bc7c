# An exported column without values had no type

- **Found by:** An independent review of this release's fixes.
- **How it showed:** A lookup's empty column was text to `query`, and of the null type in its export.
- **Cause:** The file was copied as it is stored.
- **Fix:** Such a file is written anew.
- **Test:** `a_column_without_values_is_exported_as_text`.

# An append made a lookup's decimal too wide to store

- **Found by:** An independent test of connectors.
- **How it showed:** After 1.25 was appended to 1.5, a run that returned the column was refused, and DuckDB read its export as a double.
- **Cause:** Each CSV file's decimals have 38 digits, so their types together needed 39.
- **Fix:** An append reads the column in all of the lookup's files, and keeps 38 digits if every value fits. The server reads it again. A lookup that is already wider stays so until it is dropped and imported again.
- **Test:** `an_appended_decimal_keeps_38_digits_unless_a_value_needs_more`.

# A parameter was read as a column's position

- **Found by:** An independent test of SQL models.
- **How it showed:** `DISTINCT ON ($chain_id, token)` kept every row for chain 1.
- **Cause:** It became a bare number before positions were read.
- **Fix:** A parameter that is a whole key gets a call around it.
- **Test:** `a_number_is_no_columns_position`.

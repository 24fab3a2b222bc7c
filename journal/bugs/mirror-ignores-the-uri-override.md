# A mirror ignored a REST catalog's `uri`

- **Found by:** An independent test of connectors.
- **How it showed:** A catalog whose config names another address got no table, and collection stopped.
- **Cause:** Only `prefix` was taken from the config.
- **Fix:** `uri` is taken too, unless it would send the token in plaintext.
- **Test:** `a_rest_catalog_is_called_where_its_config_says`.

# A revoked analyst read new tables

- **Found by:** An independent test of the operator's tools.
- **How it showed:** The store key in her old file still read every table.
- **Cause:** All analysts were given `read_only_store`.
- **Fix:** Each gets keys of her own, which catalogs check and which end with her token. See [access](../access.md).
- **Test:** `revocation::a_revoked_analysts_keys_read_nothing_at_any_catalog_or_at_the_store`. It fails with the fix
  switched off.
- **Cost:** Analysts' reads cross a catalog, unless they are added with `--direct`. Earlier analysts keep the shared key
  until it is replaced.

# The gateway passed a store's passing 404 on

- **How it showed:** A machine of MinIO denies objects for a while after its restart. Nodes confirm a 404, but an analyst's Iceberg
  reader believes it.
- **Fix:** The gateway confirms a 404 as the nodes do. If it cannot, it answers with an error that readers retry.
- **Test:** `a_catalog_tells_an_analyst_that_an_object_is_missing_only_if_it_is`, which failed before the fix.

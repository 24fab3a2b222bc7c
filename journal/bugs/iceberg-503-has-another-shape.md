# A starting catalog's error was not Iceberg's

- **Found by:** An independent test of clients.
- **How it showed:** An Iceberg reader that asked a catalog during its start was not held, and got a 503 that it could
  not parse.
- **Cause:** The routes that pass such requests on were added after the node had checked its store, and it listened
  before.
- **Fix:** They are there from the first request.
- **Test:** `a_catalog_that_is_still_checking_its_store_gives_errors_in_icebergs_shape`.
  Seen to fail without the fix.
- **Cost:** None.

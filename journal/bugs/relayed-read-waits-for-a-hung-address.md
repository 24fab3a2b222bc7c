# A read that a catalog passed on waited for a hung address

- **Found by:** A reading of the code, after [the other requests](parts-go-to-a-hung-address.md) had been given one way to the store.
- **How it showed:** If the store never answered one request, an analyst's plain S3 client waited 30 s and then got a 503.
- **Cause:** The gateway had an HTTP client of its own, which sent no copies and knew nothing of the store's addresses. So had its reading of the store's clock.
- **Fix:** Both use the transport of `rebundle-s3`. The body is passed on as it comes, and is given up only after 40 s of silence, since its reader may not be able to resume it.
- **Test:** `inspections::a_read_that_a_catalog_passes_on_does_not_wait_for_a_request_that_hangs`.
- **Cost:** A late read is sent twice, within the transport's budget. A listing is passed on once all of its page has come.

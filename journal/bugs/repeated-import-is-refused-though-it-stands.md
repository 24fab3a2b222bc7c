# A repeated import was refused though it stood

- **Found by:** An independent test of the HTTP API.
- **How it showed:** Without an `Idempotency-Key`, the repeat of an import with pages got a 404, and that of a reorg a 409.
- **Cause:** The request was checked against the version that its first try had made, which had also deleted the pages.
- **Fix:** A source keeps a fingerprint of the request that left its version. A request whose checks fail succeeds if it has that fingerprint.
- **Test:** `a_repeated_import_without_a_key_succeeds_while_it_stands`

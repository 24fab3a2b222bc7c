# A slow page of a listing failed a collection

- **Found by:** The run on 800 slots.
- **How it showed:** A later page of a run's files did not come from MinIO within 40 s, and the collection failed. The next one would have begun that listing again.
- **Cause:** Imports already went on from their last key when a page was late. The catalog had a listing of its own, since its prefixes need not end at a slash.
- **Fix:** Both go through `s3/src/list.rs`, as does the listing of a Delta table's log.
- **Test:** `each_key_is_listed_once_though_later_pages_never_come`, for both kinds of prefix.

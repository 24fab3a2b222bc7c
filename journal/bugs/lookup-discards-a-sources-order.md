# A lookup discarded a `SOURCE`'s `ORDER BY`

- **Found by:** An independent test of this release's fixes.
- **How it showed:** Python got its rows sorted by all columns.
- **Cause:** A join above a sort had no known order.
- **Fix:** It keeps that order, as it keeps that of the files.
- **Test:** `a_filter_by_a_lookup_keeps_a_sources_order`.

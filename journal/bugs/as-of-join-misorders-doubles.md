# An as-of join misordered doubles and intervals

- **Found by:** An independent test of SQL models.
- **How it showed:** NaN was below every number, and 110 hours below two days.
- **Cause:** Its operands are no comparison, so nothing made them canonical.
- **Fix:** `canonical_keys` covers its keys and its match condition.
- **Test:** `doubles_and_intervals_go_by_their_values`.

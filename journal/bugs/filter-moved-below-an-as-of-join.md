# A condition that can fail moved below an as-of join

- **Found by:** An independent test of SQL models.
- **How it showed:** It overflowed on a row that had no price.
- **Cause:** `PushSafeFilters` knew only plain joins.
- **Fix:** It treats both alike.
- **Test:** `a_condition_does_not_fail_on_a_row_without_a_match`.

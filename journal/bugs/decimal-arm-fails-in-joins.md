# A union's decimal arm failed in joins and subqueries

**Found by:** An independent review of fixes, before any release had it.

**How it showed:** Its digits were refused as unclear in `ON`, in `EXISTS` and under `trim`.

**Cause:** Rows were not [traced to their arm](united-hex-is-read-as-decimal.md) there.

**Fix:** They are traced in joins, in correlated subqueries, and through any function whose other arguments are constants.

**Test:** `the_decimal_arm_is_known_in_joins_subqueries_and_functions_of_text`

**Cost:** A window's value, a subquery's outer column, and one that may be of either of two columns, still fail:
`known_issue_the_decimal_arm_is_known_in_a_windows_value`.

# Short digits among bare hex are read as decimal

- **Found by:** An independent review of the known issues.
- **How it showed:** In a column with `ff`, `to_uint256` read `12` as twelve.
- **Cause:** An import records that a column is decimal, but not that it is hex.
- **Fix:** Open, and not attempted. It needs that second kind to be stored.
- **Test:** `known_issue_short_digits_among_bare_hex_are_not_read_as_decimal`.

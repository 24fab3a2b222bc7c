# Short digits among bare hex are read as decimal

- **Found by:** An independent review of the known issues.
- **How it showed:** In a column with `ff`, `to_uint256` read `12` as twelve.
- **Cause:** An import records that a column is decimal, but not that it is hex.
- **Fix:** It records the kind `bare_hex`, which targets keep. There, digits fail in `to_uint256` and comparisons. A `CAST` stays decimal, as in other SQL.
- **Cost:** An import reads such a column whole.
- **What is left:** Earlier imports get the kind at their next append. A column gets none if its first values that are not decimal
  are all addresses, words or zero-padded digits, since every column of hashes would otherwise be read at each append.
  Nor does a union with other text have the kind. At first it did, and an independent review found its decimal arm refused.
- **Test:** `short_digits_among_bare_hex_are_not_read_as_decimal`.

# Short digits among bare hex are read as decimal

- **Found by:** An independent review of the known issues.
- **How it showed:** In a column with `ff`, `to_uint256` read `12` as twelve.
- **Cause:** An import records that a column is decimal, but not that it is hex.
- **Fix:** It records the kind `bare_hex`, which targets keep. There, digits fail in `to_uint256` and comparisons. A `CAST` stays decimal, as in other SQL.
- **At first:** A column got no kind if it began with addresses, words or padded digits, and earlier imports got none. Now each column of
  hex digits is read to its end, and the upgrade reads earlier imports again.
- **Unions:** An independent review found the decimal arm of one refused. Now a hidden column tells
  the arms' rows apart, through filters, joins, sorts and windows. At first each call had its own, so that equal calls differed, and an
  independent review found `array_agg(DISTINCT f(x) ORDER BY f(x))` refused.
- **Cost:** An import reads every column of bare hex in its new files whole, also one of hashes. So does the upgrade, once.
- **Later:** [Where the hidden column does not pass](united-hex-is-read-as-decimal.md), digits fail.
- **Tests:** `short_digits_among_bare_hex_are_not_read_as_decimal`, `bare_hex_is_known_whatever_its_first_values_are`, `each_arm_of_a_union_keeps_its_base`.

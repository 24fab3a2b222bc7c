# A decimal comma made a column text

**Found by:** An independent test of CSV lookups.

**How it showed:** Of 9, 18 and `1,5` in a file with semicolons, `max` gave 9.

**Cause:** Any value that is no plain number made its column text.

**Fix:** `1,5` is also a list, and reading `1,10` as 1.1 would change text. So a new column of such values is refused, unless they
are in quotes. A column that is text already stays so.

**Test:** `a_bare_decimal_comma_is_refused_with_both_ways_on`.

**Cost:** Where commas divide the columns, a number and a list both need quotes. Those stay text:
`known_issue_numbers_with_a_comma_in_quotes_are_ordered_as_numbers`.

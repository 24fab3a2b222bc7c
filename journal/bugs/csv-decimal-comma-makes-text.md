# A decimal comma made a column text

The rule that is described here has been replaced by that of [csv-types.md](../csv-types.md).

**Found by:** An independent test of CSV lookups.

**How it showed:** Of 9, 18 and `1,5` in a file with semicolons, `max` gave 9.

**Cause:** Any value that is no plain number made its column text.

**Fix:** `1,5` is also a list, and reading `1,10` as 1.1 would change text. So a new column of such values is refused, unless they
are in quotes. A column that is text already stays so.

Where commas divide the columns, a number and a list both need quotes. There, text is shown by quotes around the column's name, as
programs write it that quote all text.

**Test:** `a_bare_decimal_comma_is_refused_with_both_ways_on`, `quotes_that_a_decimal_comma_needs_do_not_make_it_text`.

**What is left:** A column stays text if each comma may mark thousands, as in `"1,500"`, since refusing it would refuse ordinary
spreadsheets: `known_issue_numbers_with_a_comma_in_quotes_are_ordered_as_numbers`. So does an integer of over 38 digits. No target can
store it as a decimal, and no decimal has the 78 digits of a word.

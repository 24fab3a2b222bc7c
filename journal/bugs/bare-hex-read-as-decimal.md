# A word as hex text without `0x` was read as decimal

**Found by:** An independent test of SQL.

**How it showed:** `to_uint256` read `00..10` as ten, and `00..1e5` as 100000.

**Cause:** Text without `0x` went to the decimal parser.

**Fix:** 64 hex digits are a word if they start with a zero or have a letter, which no decimal number of that length
does. A shorter zero-padded run of 8 or more digits could be either, and fails. 64 decimal digits that start with
another digit stay decimal, since `uint256_to_text` gives those. They are truly ambiguous, so they fail unless their batch shows a
decimal column: it has numbers of other lengths, and no word of bare hex. Failing on all of them would fail columns of decimal
amounts, which do reach 10^63. `1e05` fails too, since programs that pad an exponent give it a sign. Any other short run of digits,
such as `12`, is decimal, as in every cast.

**Test:** `hex_text_is_read_as_its_number` and `decimal_digits_among_words_of_bare_hex_are_not_read_as_decimal`. Each failed on the code before the fix.
`digits_that_may_be_hex_are_decimal_only_if_something_shows_it` has the ambiguous ones.

**Cost:** A zero-padded decimal text of an even length from 8 to 62 needs a cast first. A decimal column whose batch has
only amounts of 64 digits needs `'+' || x`.

# A word as hex text without `0x` was read as decimal

**Found by:** An independent test of SQL.

**How it showed:** `to_uint256` read `00..10` as ten, and `00..1e5` as 100000.

**Cause:** Text without `0x` went to the decimal parser.

**Fix:** 64 hex digits are a word if they start with a zero or have a letter, which no decimal number of that length
does. A shorter zero-padded run of 8 or more digits could be either, and fails. 64 decimal digits that start with
another digit stay decimal, since `uint256_to_text` gives those. They fail if a word of bare hex is in the same batch.
`1e05` fails, since programs that pad an exponent give it a sign. Any other short run of digits,
such as `12`, is decimal, as in every cast.

**What is left:** Such a word in a batch without others. It now fails unless [its column is decimal](../column-kinds.md).
Failing on all of them would fail columns of decimal amounts, which do reach 10^63. Failing unless the batch has shorter decimal
numbers was tried, and [undone](first-row-of-64-digits-fails.md).

No fix is possible while decimal text is read. A file whose one amount is `8` and 63 zeros is the same file, byte for byte, whether
its writer meant 8 x 10^63 or 2^255. `uint256_to_text` writes the first, and must be read back. Only the author can say otherwise,
with `'0x' ||`.

**Test:** `hex_text_is_read_as_its_number` and `decimal_digits_among_words_of_bare_hex_are_not_read_as_decimal`. Each failed on the code before the fix.

**Cost:** A zero-padded decimal text of an even length from 8 to 62 needs a cast first.

# Signed words in `data` or a topic sorted as bytes

**Found by:** An independent test of SQL.

**How it showed:** `max(data)` gave -5 above 3.

**Cause:** Some names of column were spared the guard on negative-looking words.

**Fix:** No name is. The guard also fails on two widths of up to 32 bytes, which sort otherwise as numbers. Refusing
every untyped order would have refused `ORDER BY transaction_hash`.

A negative word below -2^208 may look like a hash. It fails too once the same order has met a small number, unless the column is named as
a hash or a topic, where the two rightly mix.

**What is left:** Such words among others that all look random. The same bytes as hashes must sort the other way, so no check of
values can tell. Such an order [now fails](../column-kinds.md), at the price named next.

No fix is possible while `ORDER BY pool_id` runs as it is. A file with the words `1c1c...` and `9c9c...` is the same file, byte for
byte, whether its writer meant hashes, unsigned numbers or signed ones. The first two must sort one way and the third the other, so
any rule that is right for the third fails or missorts every column of hashes under a name that we do not know. Bytes' order is also
what SQL defines for a binary column. Only the author can say otherwise, with `to_int256`.

**Test:** `no_name_but_a_hashs_lets_untyped_numbers_be_ordered_as_bytes` and `untyped_words_are_ordered_only_while_their_top_bits_agree`.

**Cost:** `ORDER BY data` fails on an unlimited approval, and needs `hex(data)` or `to_uint256(data)`. `<` on untyped
words skips no row groups, so the test of skipping compares with 33 bytes.

# Signed words in `data` or a topic sorted as bytes

**Found by:** An independent test of SQL.

**How it showed:** `max(data)` gave -5 above 3.

**Cause:** Some names of column were spared the guard on negative-looking words.

**Fix:** No name is. The guard also fails on two widths of up to 32 bytes, which sort otherwise as numbers. Refusing
every untyped order would have refused `ORDER BY transaction_hash`. A negative word below -2^208 that looks random still
passes, since it cannot be told from a hash.

**Test:** `no_name_lets_untyped_numbers_be_ordered_as_bytes`. It failed on the code before the fix.

**Cost:** `ORDER BY data` fails on an unlimited approval, and needs `hex(data)` or `to_uint256(data)`. `<` on untyped
words skips no row groups, so the test of skipping compares with 33 bytes.

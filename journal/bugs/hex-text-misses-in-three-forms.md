# Hex text missed in casts of lists, as `0x0`, and in removals

**Found by:** An independent test of SQL.

**How it showed:** `TRY_CAST(amounts AS BIGINT[])` gave nulls, `sender = '0x0'` found no mint, and `array_remove_all` left a
second spelling of an address.

**Cause:** Only a bare text was read as hex before a cast. `0x0` matched the zero address only as bytes. A search took the
first spelling in the list, and looked for that one alone.

**Fix:** `leaves.rs` converts text at any depth. `0x0` is a spelling of the zero address. Functions that take out several
items first give all that match one spelling.

**Test:** Three tests in `crates/abi/tests/sql/spellings/`.

**Cost:** `array_remove_n` and `array_replace_n` give the matches that they leave the first one's spelling.

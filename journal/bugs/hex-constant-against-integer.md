# A hex constant against an integer was refused

**Found by:** An independent test of SQL.

**How it showed:** `block_number = '0x3e8'` failed in a cast, though the docs promise it.

**Cause:** Only text that was no constant was read as hex.

**Fix:** Any text beside a number goes through the one reader of hex numbers.

**Test:** `hex_text_is_read_as_its_number`. It failed on the code before the fix.

**Cost:** None.

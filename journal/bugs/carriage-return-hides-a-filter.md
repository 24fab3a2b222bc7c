# A lone CR let a comment hide the next line

**Found by:** An independent test of the clients.

**How it showed:** Over HTTP and in `query`, a filter was dropped.

**Cause:** Only the reader of files took a lone CR for the end of a line.

**Fix:** The parser does, for every way in. The same test holds two other forms that were passed over, and are now
refused: `x ISNULL`, read as an alias, and a null offset of `lag`.

**Test:** `no_part_of_the_text_is_passed_over`. It failed on the code before the fix.

**Cost:** None.

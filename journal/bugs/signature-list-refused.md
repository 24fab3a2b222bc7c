# A list of signatures was refused for an unused item

**Found by:** An independent test of SQL.

**How it showed:** A struct, a function over several lines, or `address payable[]` refused the file.

**Cause:** The text was cut at every line and semicolon.

**Fix:** It is scanned for comments, brackets and braces. A declaration ends at its semicolon or body, or where the next
line starts another. Modifiers are dropped.

**Test:** `signatures_are_read_as_solidity_writes_them`. It failed on the code before the fix.

**Cost:** None.

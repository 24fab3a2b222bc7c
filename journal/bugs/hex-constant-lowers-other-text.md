# One hex constant made a whole comparison ignore case

**Found by:** An independent test of the clients.

**How it showed:** `usdc` was taken for `USDC`.

**Cause:** Every operand was put in `lower`.

**Fix:** The canonical spelling changes only text that is hex.

**Test:** `an_address_equals_itself_in_any_spelling`. It failed on the code before the fix.

**Cost:** None.

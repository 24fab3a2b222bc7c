# Checksummed hex missed in built patterns and in lists of selectors

**Found by:** An independent test of the clients.

**How it showed:** `LIKE '%' || address || '%'` matched nothing, nor did an `IN` of selectors of which one had no letter.

**Cause:** Only a literal was seen to be hex, and a special case gave up on a list with other text in it.

**Fix:** A pattern that is computed is looked at in each row. Bare hex of eight or more digits has a canonical spelling, so the special case is gone.

**Test:** `a_piece_of_hex_is_found_in_any_case_however_it_is_made`. It failed on the code before the fix.

**Cost:** A copy of the text that is searched for a computed pattern.

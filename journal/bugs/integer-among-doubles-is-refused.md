# A `BIGINT` beside a double was refused as a word

- **Found by:** An independent review of the fix that stopped its rounding. No release had this.
- **How it showed:** `to_uint256(coalesce(wei, 0.0))` failed from 2^53 on, also where the double was chosen, or held the integer exactly.
- **Cause:** Every such choice counted as rounded.
- **Fix:** Where `coalesce`, `CASE`, `nullif`, `least` or `greatest` is written in the expression that needs its digits, it chooses among the exact values. After a union, a list or an inner query only the double is left, so that still fails.
- **Test:** `an_integer_that_is_chosen_among_doubles_keeps_its_digits_or_fails`.
- **Cost:** Such a choice is computed twice.

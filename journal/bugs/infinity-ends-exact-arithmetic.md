# An infinity ended exact arithmetic

- **Found by:** A new test of choices among doubles, and an independent review of that change.
- **How it showed:** `to_uint256(wei) = wei / infinite + wei` was false, also in 0.8.0. So was a comparison with `wei / greatest(wei, infinite) + wei + 1`, which had been refused for a while.
- **Cause:** A formula with an infinite step had no value, and the rounded double of the whole stood in for it.
- **Fix:** Only that step is taken in doubles. It gives zero, one or an infinity, and the steps after it are exact again.
- **Test:** The cases with `endless` in `an_integer_that_is_chosen_among_doubles_keeps_its_digits_or_fails`.
- **Cost:** None measured.

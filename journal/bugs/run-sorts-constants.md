# A run sorted constants that `query` did not

- **Found by:** An independent test of this release's fixes.
- **How it showed:** A falling series was numbered upwards.
- **Cause:** Only `VALUES` was known to have an order.
- **Fix:** So is a series, and the arms of a union of constants are numbered.
- **Test:** `constants_keep_the_order_in_which_they_are_written`.

# `max` of only null wide decimals panicked

- **Found by:** An independent test of the data path.
- **How it showed:** Each such bundle failed.
- **Cause:** Arrow narrows the extreme that lies under the null.
- **Fix:** That is cleared first.
- **Test:** `what_lies_under_a_null_is_not_narrowed`.

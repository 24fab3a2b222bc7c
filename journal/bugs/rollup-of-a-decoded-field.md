# `ROLLUP` of a decoded field failed

- **Found by:** An independent test of decoding.
- **How it showed:** An internal error.
- **Cause:** A rewrite put an alias around the whole grouping set.
- **Fix:** It names each key.
- **Test:** `a_decoded_field_may_be_rolled_up`.

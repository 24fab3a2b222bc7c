# A nested Substreams word was read as negative

- **Found by:** An independent review of the known issues.
- **How it showed:** An unlimited approval in a list became -1.
- **Cause:** Only plain columns of decimals were looked at.
- **Fix:** Every leaf is, and the import is refused.
- **Test:** `a_nested_word_that_is_labelled_a_decimal_is_refused`.

# A block's time in hex failed the models of `decode`

- **Found by:** An independent trial of `decode` on other chains' exports.
- **How it showed:** With `--blocks`, a `timestamp` of `0x3c` or of bytes failed every model.
- **Cause:** `decode` does not see the table, and no one expression took both those and real times.
- **Fix:** `to_timestamp_seconds` reads bytes and hex with `0x` as seconds. Both failed before, so no table changes, and models that were written earlier work as they are.
- **Test:** `a_blocks_time_is_read_in_any_spelling`.
- **Cost:** Each value of text is first tested for `0x`.

# A publish handed on a key that no refresh could check

- **Found by:** An independent test of table history.
- **How it showed:** A total with `--unique holder` gained a block column by a publish. Each later refresh was blocked.
- **Cause:** The publish tried the key on the rows, but not on their function.
- **Fix:** It is refused if the new table is a total with a block column. A key by hash that Python inherits is not caught, since the catalog does not know a run's language.
- **Test:** `a_publish_hands_on_no_key_that_a_refresh_cannot_check`

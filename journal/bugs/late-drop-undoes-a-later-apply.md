# A late drop undid a later apply

- **Found by:** An independent test of leads that others had left.
- **How it showed:** A held-up `drop` or `publish` took a table that a later apply had found unchanged.
- **Cause:** Those go by the name's revision, and the apply raised only its number.
- **Fix:** It raises both.
- **Test:** `apply::switches::a_late_drop_or_publish_does_not_undo_an_apply_that_had_nothing_to_do`.
- **Cost:** An edit that races an apply of its table must be repeated.

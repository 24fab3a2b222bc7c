# A repeated sort key hid the later ones in stages

- **Found by:** An independent test of SQL models.
- **How it showed:** `first_value(x ORDER BY a, a, b)` ignored `b`.
- **Cause:** The accumulator was built without the repeat, and fed with it.
- **Fix:** It is built over a column for each key.
- **Test:** `a_key_that_an_order_repeats_hides_no_later_one`.

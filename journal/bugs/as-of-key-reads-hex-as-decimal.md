# A key of an as-of join read hex as decimal

- **Found by:** An independent test of SQL models.
- **How it showed:** Feed 16 got the price of feed 10.
- **Cause:** Its keys took the path of set operations, which passes over text beside a number.
- **Fix:** Each pair is compared as by `=`.
- **Test:** `keys_are_compared_as_by_an_equals_sign`.

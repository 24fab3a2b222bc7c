# A long `LIMIT` and a `NOT IN` of tuples could not spill

- **Found by:** An independent review of the known issues.
- **How it showed:** Each failed on a million rows of 128 bytes.
- **Cause:** The second try had no other form of either.
- **Fix:** It sorts all rows and then cuts them. Tuples without nulls meet in a plain anti join, and those with nulls in a loop.
- **Test:** `long_limits_and_not_in_of_tuples_spill`.

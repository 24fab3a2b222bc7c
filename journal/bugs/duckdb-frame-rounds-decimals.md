# A decimal was stored as DuckDB's `.df()` had rounded it

- **Found by:** A lead from an independent test, reproduced here.
- **How it showed:** 1.123456789012345678 went through a double into a decimal column of `SCHEMA`, and the run was done.
- **Cause:** DuckDB gives pandas and numpy doubles for decimals.
- **Fix:** Doubles of over 15 digits in the last 32 such columns are noted, and refused in a decimal column of `SCHEMA`. Refusing the conversion itself would stop ordinary work with floats. The exact values are gone by then, so a decimal that rounds to a short double still passes, as does one that the function casts itself.
- **Test:** `a_decimal_that_duckdb_rounded_to_a_float_is_not_stored_as_a_decimal`, and `known_issue_a_decimal_that_duckdb_rounded_to_a_short_float_is_refused`.

**Regression:** An independent test found that decimals of 16 digits which a double holds were refused. They pass again. It also
found that lists are not checked, and that the wrapper could fetch Arrow first, so the rest is open, not impossible.

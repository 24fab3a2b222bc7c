# A decimal was stored as DuckDB's `.df()` had rounded it

**Found by:** A lead from an independent test, reproduced here.

**How it showed:** 1.123456789012345678 went through a double into a decimal column of `SCHEMA`, and the run was done.

**Cause:** DuckDB gives pandas and numpy doubles for decimals.

**Fix:** The same query also selects the doubles that are not their decimals, and a decimal column of `SCHEMA` refuses those. The
first fix guessed by a double's length. It missed 1.000000000000000001 and lists, and at first refused exact values of 16 digits.
Refusing the conversion itself would stop ordinary work with floats. What a function computes from the doubles is its own result.

**Test:** `a_decimal_that_duckdb_rounded_to_a_float_is_not_stored_as_a_decimal`,
`a_rounded_decimal_is_refused_though_its_float_is_short_or_in_a_list`.

**Cost:** Only where `SCHEMA` has a decimal: one more cast of each wide decimal, and a connection's rows pass through Arrow. It
was not timed. `.fetch_df_chunk()` shows no decimals, so all its doubles are refused there.

**Regression:** An independent test found that one 0.999999999999999999 refused every 1.0. The two are now compared at the declared
scale, and a short double counts only under its own column's name: `a_rounded_decimal_passes_where_the_stored_number_is_right`.

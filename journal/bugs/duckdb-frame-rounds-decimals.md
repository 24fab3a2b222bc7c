# pandas computed with a decimal that DuckDB's `.df()` had rounded

**Found by:** A lead from an independent test, reproduced here.

**How it showed:** 0.999999999999999999 went through `.df()`, was doubled, and was stored as 2. The run was done.

**Cause:** DuckDB gives pandas and numpy doubles for decimals, and for `HUGEINT`, which is the type of any sum of integers.

**What failed:** Four guards looked for the rounded value in the function's *output*, so as not to stop ordinary work with floats.

| Guard | Missed, or refused wrongly |
|---|---|
| A long double in a decimal column | Missed 1.000000000000000001 and lists; refused exact values of 16 digits |
| Remember the rounded doubles, and refuse those | One 0.999999999999999999 refused every 1.0; missed a cast back to decimals |
| The same at the declared scale, by column name, and after a cast | Refused exact decimals that equalled an overflowed cast; missed short doubles |
| Short doubles too | Missed any arithmetic, which no search of the output can find |

**Fix:** The conversion itself fails, at the first value that a double would change. The check is a part of the query, so it covers
relations, connections, chunks and `map` alike. A whole number must be the double exactly, and a fraction must be what the double prints.
A cast to `DOUBLE` in the SQL is the user's word. The search of the output is gone.

**A wrong guess:** That DuckDB's double is the nearest. For 20,000 random `DECIMAL(38, 18)` of up to 15 digits, 5,249 were not, so checking
its doubles would have refused 123.456. The query makes them by way of text instead.

**Test:** `pandas_cannot_compute_with_a_decimal_that_duckdb_would_round`, `every_way_from_duckdb_to_doubles_keeps_the_digits_or_fails`.
The second one's cases also passed by hand on DuckDB 1.3.2 and 1.5.6.

**Cost:** Two casts to text of each such value. A connection has already run its query, so its rows pass through Arrow, all at once even
for chunks. A wide column that the function drops after `.df()` is refused too: leave it out of the query.

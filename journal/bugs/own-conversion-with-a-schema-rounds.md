# A function's own conversion rounded amounts

**Found by:** An independent test of Python functions.

**How it showed:** `from_pandas(frame, schema=...)` committed rounded 64-bit integers, and `pa.table({"x": frame.x})` cut bytes and times.

**Cause:** Only whole frames without a schema were checked.

**Fix:** Each column is checked against the type that it is to become, at any depth, in frames and in `pa.array`. DuckDB's `.pl()` refuses the time 24:00.

**Test:** `a_conversion_with_a_schema_or_by_column_changes_no_value`.

**Cost:** One more pass over objects that are converted. It was not measured.

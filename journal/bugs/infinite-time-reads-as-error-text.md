# An infinite time was read as an error's text

**Found by:** An independent test of Python.

**How it showed:** DuckDB's `infinity` was stored, and `query --json` printed an error as its value.

**Cause:** That of [the error as a value](json-error-as-value.md).

**Fix:** `query` now fails on it. The value is stored as it was given.

**Test:** `an_answer_keeps_its_values_apart_and_shows_no_error_as_one`. It failed on the code before the fix.

**Cost:** None.

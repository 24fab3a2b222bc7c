# CSV printed different values alike

**Found by:** An independent test of SQL.

**How it showed:** A null and an empty text were both nothing, and `['a, b']` was `['a', 'b']`.

**Cause:** Arrow's writer has one form for both, and lists were printed for display.

**Fix:** An empty text is `""` and a null is nothing, as in PostgreSQL. Lists, structs and maps are JSON.

**Test:** `an_answer_keeps_its_values_apart_and_shows_no_error_as_one`. It failed on the code before the fix.

**Cost:** A program that parses lists out of the CSV must read JSON. A null in a single column is an empty line.

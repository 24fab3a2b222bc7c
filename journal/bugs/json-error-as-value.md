# An error was printed as a value

**Found by:** An independent test of SQL.

**How it showed:** `query --json` exited 0 with "ERROR: Cast error" for a time out of range. A list cast to text
committed the same.

**Cause:** Arrow's formatter writes its errors as text by default.

**Fix:** Our formatter fails, and JSON uses it for times. Before a list or a struct is cast to text, its times are, and
that fails.

**Test:** `an_answer_keeps_its_values_apart_and_shows_no_error_as_one` and `an_error_is_never_a_value`. It failed on the
code before the fix.

**Cost:** None.

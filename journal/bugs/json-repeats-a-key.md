# JSON had one key twice in a row

**Found by:** An independent test of SQL.

**How it showed:** `SELECT a.v, b.v` printed two keys `v`, and readers kept one.

**Cause:** Columns were written under their bare names.

**Fix:** A repeated name gets the first number that makes it unique, as in `v_1`.

**Test:** `an_answer_keeps_its_values_apart_and_shows_no_error_as_one`. It failed on the code before the fix.

**Cost:** None.

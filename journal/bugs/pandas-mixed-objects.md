# Mixed objects were changed

**Found by:** An independent test of Python functions.

**How it showed:** A datetime after a date lost its time, and an integer after a datetime became one.

**Cause:** pyarrow takes the first value's type, and does not raise.

**Fix:** The objects of a column must be of one kind, at any depth.

**Test:** `a_column_that_would_lose_its_meaning_is_refused_by_name`.

**Cost:** One more pass in Python over each column of objects.

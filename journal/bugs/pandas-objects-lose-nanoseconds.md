# Timestamps as objects lost their nanoseconds

**Found by:** An independent test of Python functions.

**How it showed:** The run was done, with cut values.

**Cause:** pyarrow took microseconds before the exact cast could see them.

**Fix:** Such an object is refused.

**Test:** `a_column_that_would_lose_its_meaning_is_refused_by_name`.

**Cost:** One more pass in Python over each column of objects.

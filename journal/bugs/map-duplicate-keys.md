# A map held one key twice

**Found by:** An independent test of Python functions.

**How it showed:** The run was done, and readers failed or lost an entry.

**Cause:** Arrow allows it, and nothing checked.

**Fix:** Output is refused if a map repeats a key.

**Test:** `a_value_that_would_change_is_named`.

**Cost:** Each key is hashed.

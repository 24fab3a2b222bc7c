# A TIMETZ lost its zone, and a BIT was stored as private bytes

**Found by:** An independent test of Python functions.

**How it showed:** The run was done, with other values.

**Cause:** Their Arrow types do not show it, and the relation's own types were not read.

**Fix:** They are read, and these are refused.

**Test:** `values_that_arrow_would_change_are_refused_or_stored_exactly`.

**Cost:** Such a column must be cast. A function's own `to_arrow_table()` still loses them, and leaves no sign.

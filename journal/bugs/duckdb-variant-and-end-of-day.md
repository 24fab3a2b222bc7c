# A VARIANT and the time 24:00 were stored

**Found by:** An independent test of the clients.

**How it showed:** The table held a variant's encoding, or a time that Iceberg lacks.

**Cause:** Neither the extension type nor the range of a time was checked.

**Fix:** Both are refused.

**Test:** `values_that_arrow_would_change_are_refused_or_stored_exactly`, `a_value_that_would_change_is_named`.

**Cost:** One pass over a column of times.

# A map's key was cut to the map's type

**Found by:** An independent test of SQL.

**How it showed:** 1.5 found the entry of 1, and noon that of its date.

**Cause:** Only two pairs of types were refused.

**Fix:** Every [implied cast](../implied-casts.md) must keep its value. The rule for maps is gone.

**Test:** `an_implied_cast_that_would_change_a_value_is_refused`. It failed on the code before the fix.

**Cost:** None.

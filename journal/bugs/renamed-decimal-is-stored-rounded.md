# A rounded decimal was stored once pandas had renamed its column

**Found by:** An independent review of this release's fixes.

**How it showed:** 999999.999999999999999999 was stored as 1000000.

**Cause:** An earlier fix took a short double for a rounded decimal only under its own name.

**Fix:** It is excused only if DuckDB's result had another column of the declared name.

**Test:** `a_rounded_decimal_is_refused_under_another_name`.

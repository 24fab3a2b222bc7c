# `ifnull` of an unsigned integer gave a `FLOAT`

**Found by:** An independent test of SQL.

**How it showed:** 21,000,001 was stored as 21,000,000.

**Cause:** `nvl` takes the first type of a fixed list that both arguments can be cast to.

**Fix:** `ifnull` and `nvl` are written out as `coalesce`, and `nvl2` as `CASE`. Every [implied
cast](../implied-casts.md) must keep its value.

**Test:** `a_common_type_holds_every_operand`. It failed on the code before the fix.

**Cost:** `ifnull(text, 0)` is now an integer, as `coalesce` gives.

# A label was taken for a `SOURCE` query

**Found by:** An independent test of Python functions.

**How it showed:** `SOURCE = "From 1inch Limit Order Protocol"` was refused as SQL.

**Cause:** `limit`, `order` and `group` counted as clauses whatever followed them.

**Fix:** They count only as SQL writes them. The parser does not decide, since a query with a typo would then pass silently for a
label.

**Test:** The labels in `python/source.rs`.

**Cost:** None.

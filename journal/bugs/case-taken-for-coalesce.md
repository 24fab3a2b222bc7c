# A `CASE` was taken for `coalesce` in the proof of a key

**Found by:** An independent test of SQL.

**How it showed:** A group keyed by a `CASE` over two outer joins gave a null group in each bundle.

**Cause:** The proof asked that the tested and the given column be keys of one kind, not that they be one column.

**Fix:** They must be the same expression, but for casts.

**Test:** `what_reaches_across_bundles_is_refused_unless_it_is_meant`. It failed on the code before the fix.

**Cost:** None.

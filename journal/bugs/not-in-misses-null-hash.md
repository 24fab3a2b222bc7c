# `NOT IN` missed a null hash in another bundle

**Found by:** An independent test of SQL.

**How it showed:** `query` gave no rows, and the run committed some.

**Cause:** Each bundle checked its own list for nulls, but one null changes the answer in all.

**Fix:** The list must be free of nulls by its type or by a filter, or the run is refused. The outer rows are still
checked in each bundle, since their nulls change no other row. Two older tests used the bare form, and now have the
filter.

**Test:** `what_reaches_across_bundles_is_refused_unless_it_is_meant`. It failed on the code before the fix.

**Cost:** Such a subquery needs `WHERE hash IS NOT NULL`, or `NOT EXISTS`.

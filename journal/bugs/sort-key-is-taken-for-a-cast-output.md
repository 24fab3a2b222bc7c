# A sort key was taken for an output that casts it

**Found by:** An independent test of SQL.

**How it showed:** `SELECT sum(x)::TEXT ... ORDER BY sum(x) DESC LIMIT 1` gave `9` and not `100`. With a selected group key
`ts::DATE`, `ORDER BY ts` sorted by the day. So did keys that differ only in brackets. Runs committed those rows.

**Cause:** DataFusion knows an aggregate, a window or a group key by its text without casts and brackets. The earlier fix
covered only a cast of a column whose name another output had.

**Fix:** `sort_lookalikes.rs` compares each output of a grouped or windowed `SELECT` with each part of each sort key
that DataFusion looks up, and disguises one that has its text but is another expression.

**Test:** `a_sort_key_is_not_taken_for_an_output_that_differs_in_a_cast_or_in_brackets`.

**Cost:** Such an output without `AS` is named by its SQL text.

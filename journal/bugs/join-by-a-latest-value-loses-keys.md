# A join by any latest value lost keys while a source lagged

Since 0.8.0, [a proof](../proof-under-lag.md) has replaced picks.

- **Found by:** Independent reviews of the guard of moved rows.
- **How it showed:** A join to a table of latest rows by a hash, a serial number, a period or `>=` lost the keys whose row had moved beyond the lagging source's end, and the refresh exited 0. So did any join whose only bundled source lagged.
- **Cause:** Only the reader's text was judged, and it cannot tell a group's key from its `max`. Two such rules failed: any function of a time refused joins to daily averages, and only an equal block let these through.
- **Fix:** Each run records which of its columns a total picked, from which table, and within which others' ends. A reader records the columns that its rows must match. The catalog follows the one to the other, through any tables, and watches a run only if a pick may lie beyond its end. It fails only if a block really loses rows.
- **Test:** `stages::picks`.
- **Cost:** A Python reader of such a table waits too, if rows go whose own input has not changed. Further forms [came later](latest-rows-look-like-a-plain-filter.md).

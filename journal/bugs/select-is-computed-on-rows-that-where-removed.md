# A `SELECT` list was computed on rows that `WHERE` removed

**Found by:** An independent test of the clients.

**How it showed:** `SELECT n, (a + b) / n ... WHERE n <> 0` failed with "Divide by zero" in `query`. Above a group or an outer
join it failed a run's bundles.

**Cause:** DataFusion's `ProjectionPushdown` moves a list that has fewer columns than its input below a filter, with its
expressions.

**Fix:** That rule no longer runs.

**Test:** `a_select_list_meets_no_row_that_a_condition_drops`.

**Cost:** A filter or a join copies the columns that only its condition needs. Not measured.

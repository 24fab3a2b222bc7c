# Two `unnest`s were taken for one

**Found by:** An independent test of SQL.

**How it showed:** `unnest(l), unnest(l::DOUBLE[]) / 1000` stored 1 for 1.5.

**Cause:** DataFusion names an `unnest` by its text without casts, brackets and subqueries, and keeps one column of each
name.

**Fix:** The patch that keeps such aggregates apart covers `unnest`, and now also brackets and subqueries. Aggregates that
differ in those were refused, and now run.

**Test:** `calls_that_differ_only_in_a_cast_or_in_brackets_are_two`.

**Cost:** None.

# A list for each row killed the slot

**Found by:** An independent test of the limits.

**How it showed:** `cardinality(range(0, n))` with 160 KB in each of 20,000 rows.

**Cause:** An expression is computed for a whole batch, and nothing counts what it builds. Only constants made batches shorter.

**Fix:** Before a filter, a projection or an aggregate, the sizes of `range`, `generate_series`, `repeat`, `array_repeat`, `array_resize`, `lpad` and
`rpad` are worked out from their arguments, and the batch is cut by them. A fixed short batch would have been slow for small lists and too long for large ones.

Joins, windows, sorts and aggregates make their own batches, so there the expression itself is computed in steps. One that also holds a
scalar subquery or `random()` is not.

**Test:** `values_that_grow_with_a_number_are_made_a_few_at_a_time`. It failed on the code before the fix.

**Cost:** Those arguments are computed twice.

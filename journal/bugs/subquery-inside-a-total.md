# A subquery inside a total was refused

- **Found by:** An independent test of SQL models.
- **How it showed:** `count_if(x > (SELECT avg(x) ...))` was said to use its outer row.
- **Cause:** The whole call was lowered, in a context with no subqueries.
- **Fix:** Only its types are.
- **Test:** `a_total_may_have_a_subquery_inside`.

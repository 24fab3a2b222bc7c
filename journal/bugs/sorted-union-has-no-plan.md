# A sorted `UNION ALL` had no plan

**Found by:** An independent test of the clients.

**How it showed:** Arms that select one column twice, under an `ORDER BY` of both, were refused with "no plan was found".

**Cause:** DataFusion moves the sort into each arm and drops the keys that are equal there. Its own check then finds that the union lacks the
order that the merge needs.

**Fix:** No sort is moved into a union, and nothing is assumed of its order.

**Test:** `a_union_whose_arms_select_a_column_twice_can_be_sorted`.

**Cost:** Arms that were in order already are sorted again.

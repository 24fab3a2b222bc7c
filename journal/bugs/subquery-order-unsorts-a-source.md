# A subquery's `ORDER BY` left a Python function's blocks unsorted

- **Found by:** An independent test of the path of rows.
- **How it showed:** `transform_bundle` committed wrong running totals.
- **Cause:** Any sort in the plan was taken for an order of its output.
- **Fix:** Only a sort that reaches the root counts, for Python and for the digest.
- **Test:** `a_subquerys_order_is_not_that_of_a_source`.
- **Cost:** None known.

# `IN` under a total saw only its bundle's nulls

- **Found by:** An independent test of SQL models.
- **How it showed:** `NOT IN` counted rows for which it is null.
- **Cause:** The proof took the join for the whole query, and found no use of its answer.
- **Fix:** An answer that the plan outputs may be told from false.
- **Test:** `a_null_block_in_any_bundle_counts_for_in`.

# A reorg let a null under `NOT IN` empty a small table

**Found by:** An independent review.

**How it showed:** 60 retracted logs excused the loss of 60 rows of other blocks. A total with many rows for each orphan was
blocked instead.

**Cause:** Whether new rows could take others away was inferred from an import's role, and one that also gave rows counted as only
giving.

**Fix:** Each run records the imports that it or a table between subtracts, and whether they all only grow. In the latter case,
whatever is lost went with the reorg.

**Test:** `a_reorg_does_not_excuse_what_its_source_subtracts_from_a_small_table` and `a_total_may_lose_many_rows_for_each_orphan`.

# A window beside a tested one gave a partial sum

**Found by:** An independent review of fixes, before any release had it.

**How it showed:** Below a join, `row_number() = 1` kept one row of an address in two spellings, and a `sum` over the same
partition had only that spelling's rows.

**Cause:** Only the windows whose output a condition tested were merged. The search for those also missed a rank that passed a
union, or stood in an aggregate's `FILTER`.

**Fix:** Every window that is partitioned by a joined key is merged, as every group is. The search is gone.

**Test:** `every_window_over_a_joined_key_has_all_its_spellings`

**Cost:** Each such window computes its key's one spelling. This was not timed.

# Two merged windows got one order

**Found by:** An independent review of fixes, before any release had it.

**How it showed:** Below a join, `row_number() OVER (PARTITION BY a ORDER BY n)` followed the order of a window beside it, `ORDER
BY a, n`.

**Cause:** The two shared a node, which sorts once. Their keys differed once the partitions' spellings were merged.

**Fix:** A merged key is respelt in its window's order too, and calls whose keys then differ get nodes of their own.

**Test:** `windows_that_shared_a_sort_keep_their_own_orders_once_merged`

**Cost:** Another sort, where they differ.

# A sort of wide rows killed the slot

**Found by:** An independent test of the limits.

**How it showed:** `ORDER BY` over 3,000 rows of 128 KB.

**Cause:** Batches were cut by rows alone, so the merge gave all of its input as one. DataFusion's joins and filters gather rows in the same way.

**Fix:** Scans, sorts and windows cut batches at 4 MiB. A merge gets a count of rows from the widest batches that were spilled. A scan that
meets too many bytes in one batch's count of rows stops the call, whose frugal second try has a count that suits them. A preview gets that second try too.

**Test:** `wide_rows_are_sorted_joined_and_filtered`. It failed on the code before the fix.

**Cost:** With rows of over about 4 KB, up to 35 MB are read twice, the function leaves a shared scan, and its joins sort.

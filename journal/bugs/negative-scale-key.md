# A block cast to a negative scale was taken for a key

**Found by:** An independent test of SQL.

**How it showed:** `GROUP BY block_number::DECIMAL(10, -4)` gave a group for each bundle.

**Cause:** Any cast to a decimal was taken to keep blocks apart.

**Fix:** Only one with a scale of zero or more is.

**Test:** `what_reaches_across_bundles_is_refused_unless_it_is_meant`. It failed on the code before the fix.

**Cost:** None.

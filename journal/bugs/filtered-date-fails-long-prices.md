# A date that was filtered out failed long prices

**Found by:** An independent test of joins to whole tables.

**How it showed:** Over 524,288 prices had a few rows dated 9999-12-31, which the join's `WHERE` left out. Every bundle failed, and called the file damaged.

**Cause:** To read one period, the scan computes the join's key for every row, before the side's own filters. That date does not fit in nanoseconds.

**Fix:** A value whose key cannot be computed passes the scan. The side's filters then drop it, or it fails there as it would in one query.

**Test:** `times_that_a_side_leaves_out_need_not_fit_its_key`

**Cost:** A row group with such a value is read for every period.

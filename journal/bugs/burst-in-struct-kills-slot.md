# A burst of wide values in a struct killed the slot

**Found by:** An independent test of the limits.

**How it showed:** `SELECT *` over 1,000 values of 128 KB in a row, among small ones. In a plain column they passed.

**Cause:** The step of a nested column was sized by the row group's average row.

**Fix:** The `parquet` crate's reader takes steps of one size, and the types that would give it others are private. Starting a new
reader in mid-chunk would need every leaf's page to begin at one row. So where a chunk is large enough to hide a burst, the
reader takes 16 rows at a time, and steps are joined while they fit.

**Test:** `a_burst_of_wide_values_in_a_struct_comes_in_small_batches`. It failed on the code before the fix.

**Cost:** A copy of each nested column of over 8 MiB in a row group, and many more calls. The time was not measured. 16 neighbouring rows must fit.

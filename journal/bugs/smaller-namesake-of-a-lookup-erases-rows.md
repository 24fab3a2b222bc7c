# A smaller lookup under a dropped one's name erased rows

**Found by:** An independent test of refresh.

**How it showed:** After `drop` and a new `import --lookup`, a refresh removed the rows that no longer matched. So did a run, a copy and a publish.

**Cause:** Only the import of a later version compared a lookup's rows.

**Fix:** A run records the size of each table that is read whole behind it. To refuse the import itself would also stop a name whose tables are gone.

**Test:** `a_smaller_lookup_under_a_dropped_ones_name_takes_no_rows_unasked`.

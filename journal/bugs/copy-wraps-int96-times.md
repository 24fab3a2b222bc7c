# 9999-12-31 was imported as a day in 1816

**Found by:** An independent test of lakes and CSV.

**How it showed:** In a Delta file with a deletion vector.

**Cause:** The copy without deleted rows was made by the stock reader, whose nanoseconds wrap.

**Fix:** The checked reader reads the original first. `export` of a snapshot's file with a projection still wraps such a time.

**Test:** `a_copy_without_deleted_rows_wraps_no_time`.

**Cost:** A file that is copied is decoded once more.

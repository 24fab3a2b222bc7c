# A lookup lacked the rows of `2024-01.csv.gz`

**Found by:** An independent test of lakes and CSV.

**How it showed:** The import of a folder exited 0 without them.

**Cause:** A file whose name did not end in `.csv` counted only if it was Parquet.

**Fix:** Any name with `.csv` or `.tsv` counts unless it names a copy or a note, and so does a file with the same header. A compressed one is refused.

**Test:** `no_file_with_a_lookups_rows_is_passed_over_for_its_name`.

**Cost:** A lookup's folder is listed twice.

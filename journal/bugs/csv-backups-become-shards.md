# A lookup took a file's backup for a part, and rounded or refused numbers

**Found by:** An independent test of the fixes of CSV.

**How it showed:** `prices.csv.1` was imported beside `prices.csv`, so joins doubled. After one `1e18`, a later version's 21 digits were rounded. A first import with `NaN` beside 19 digits was refused.

**Cause:** Any ending after `.csv` counted, unless it was listed. Only a first version asked whether a double holds a value. Numbers without a common type were given a decimal.

**Fix:** Such a pair is refused until `--only` decides. Every value of a double must read back. Numbers without a common type are text.

**Test:** `no_file_with_a_lookups_rows_is_passed_over_for_its_name`, `no_number_of_a_csv_loses_digits`

**Cost:** None.

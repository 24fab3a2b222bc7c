# The header of a second CSV file became a row

**Found by:** An independent test of lakes and CSV.

**How it showed:** After `cat a.csv b.csv`, numbers were text.

**Cause:** The header was compared with its byte order mark, and only if it had several columns.

**Fix:** A mark before any row is dropped, and every width is compared. An unmatched quote in a field is refused too.

**Test:** `csv_as_people_save_it_is_the_same_lookup_or_is_refused_with_the_cause`.

**Cost:** None.

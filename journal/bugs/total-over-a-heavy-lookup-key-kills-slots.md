# A total over a heavy key of a lookup killed slots

**Found by:** An independent test of SQL models.

**How it showed:** Forty rows that each match 600,000 rows of a lookup killed every slot.

**Cause:** A row's matches are one list, so it was taken for a wide row. The frugal try then had batches of one row, and made one
for each item at once.

**Fix:** Lists are cut lazily, and rows that are unnested straight from a scan are weighed after that. Lazy cuts alone still
killed the slot.

**Test:** `a_total_takes_any_number_of_a_lookups_rows_for_one_key`.

**Cost:** None.

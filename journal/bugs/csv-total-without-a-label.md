# A total without a label was imported as a row

**Found by:** An independent test of the journal's claims.

**How it showed:** A spreadsheet's last row had only its sums, and doubled them.

**Cause:** Only a labelled row was added up.

**Fix:** So is a last row that is the only one without text.

**Test:** `a_last_row_of_sums_is_a_total_without_a_label_too`.

**Cost:** None.

# A spreadsheet's subtotals were imported as rows

**Found by:** An independent test of CSV lookups.

**How it showed:** With `Subtotal` rows above `Grand Total`, a sum was 36 for 12. A total above a note, a rounded one and one in
German passed too.

**Cause:** Only the last row was looked at, by five English labels, and subtotals went into the sum that it had to equal.

**Fix:** Each labelled row is compared with the unlabelled ones above it, within what their places may have rounded away.

**Test:** `a_row_that_adds_up_those_above_is_refused`.

**Cost:** A total without a known label is the same bytes as a row of its own, and still passes.

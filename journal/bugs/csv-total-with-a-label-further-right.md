# A CSV's total was a row if its label did not come first

Found by an independent test of imports.

**How it showed.** `3,Total,400` below pandas' index, and a spreadsheet's `eth Total`, were imported, and sums doubled. So was every subtotal after one of a single row.

**Cause.** Only the first field that is not empty could be a label, as a whole. Sums ran from the top.

**Fix.** A label counts in any field, also as its last word. A second sum runs from the last labelled row.

**Test.** `a_total_is_found_by_a_label_in_any_field_and_after_a_subtotal_of_one_row`.

**Cost.** One search by a regular expression in each field.

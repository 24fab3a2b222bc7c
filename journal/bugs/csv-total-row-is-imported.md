# A spreadsheet's total was imported as a row

- **Found by:** An independent test of connectors.
- **How it showed:** Each sum of the lookup was doubled.
- **Cause:** Nothing looked for it.
- **Fix:** A last row is refused if it has a label such as `Total`, and a number that is the sum of at least two above it. A total in another language, or of rounded numbers, still passes.
- **Test:** `a_row_that_adds_up_those_above_is_refused`.

# An export that is cut between two equal rows is taken for copies (open)

**Found by:** An independent test of imports.

**How it showed:** A sorted export without a key had two equal rows in a block, and a file ended between them. It was refused.

**Cause:** It is the same bytes as an export that began again with the last row that it had written.

**Fix:** None is possible from the files. One was tried and undone: it accepted one equal row at a seam if the first file
had a round number of rows, the table had equal rows elsewhere, and most other seams had none. That imported the
doubled row of a two-page export with no error, which is worse than asking for `--allow-duplicates`.

**Test:** `known_issue_a_sorted_export_may_be_cut_between_two_equal_rows`, expected to fail.
`one_row_that_is_on_both_sides_of_a_seam_is_refused` holds the other side.

**Cost:** None.

# An export that was cut between two equal rows was taken for copies

**Found by:** An independent test of the fixes to imports.

**How it showed:** A sorted export without a key had two equal rows in a block, and a file ended between them. It was refused.

**Cause:** Half of a file's rows in the blocks that it shared were in the other file too.

**Fix:** One equal row at a seam is accepted if the first file is full, the table has equal rows elsewhere too, and most other
seams have none. A file is full if its number of rows is round, or that of another in its folder. An export that overlaps
its pages does so at every seam, and one that began again has no full file there.

**What is left:** After a file of any other size, it is the same bytes as an export that began again with its last row. That
is still refused: `known_issue_two_files_of_any_size_may_be_cut_between_two_equal_rows`.

**Test:** `a_sorted_export_may_be_cut_between_two_equal_rows`. It fails without the fix.

**Cost:** Two files are read once more. One row that really is doubled at such a seam passes, as it does inside an unsorted export.

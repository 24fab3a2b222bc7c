# Doubled rows without a key pass if they differ in a column (open)

**Found by:** An independent test of imports.

**How it showed:** Two exports of a table without a key shared some blocks, and a column had been corrected in between. Both
were imported.

**Cause:** Without a key, only equal rows are copies. Columns such as `extracted_at` are left out of the comparison, by name.

**Fix:** None. Leaving each column out in turn would find these. But they are the same bytes as two pools' prices, or the two
sides of each transfer, in a file each. It would refuse those, and the shards of most narrow tables, so it was not built.

**Test:** `known_issue_doubled_rows_without_a_key_that_differ_in_a_column_are_refused`, expected to fail.

**Cost:** Such an export needs a key, such as `log_index`, for its copies to be found.

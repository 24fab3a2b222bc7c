# Rows that repeat in a block hide an overlap of two exports

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** Two unsorted exports without a key shared 100 blocks, in which some rows occur twice. Both were imported.

**Cause:** Twins must occur equally often in two files, and a pair that only one export splits ends the stretch of twins.

**Fix:** None yet. A stretch could count the rows that have twins, and pass over those that repeat.

**Test:** `known_issue_rows_that_repeat_in_a_block_do_not_hide_an_overlap`, expected to fail.

**Cost:** None.

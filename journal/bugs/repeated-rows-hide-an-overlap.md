# Rows that repeat in a block hide an overlap of two exports

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** Two unsorted exports without a key shared 100 blocks, in which some rows occur twice. Both were imported.

**Cause:** Twins must occur equally often in two files, and a pair that only one export splits ends the stretch of twins.

**Fix:** A row also counts as copied if it occurs an even number of times, and no file has more than half of those.

**Test:** `rows_that_repeat_in_a_block_do_not_hide_an_overlap`. It fails without the fix.

**Cost:** Shards that have 32 distinct rows in succession an even number of times each need `--allow-duplicates`. They are the same
files as two exports.

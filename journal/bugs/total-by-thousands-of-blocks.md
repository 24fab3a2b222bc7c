# A total by thousands of blocks was refused

- **Found by:** An independent stress test.
- **How it showed:** It lacked a block column, though one by 300 blocks made a whole table.
- **Cause:** Only groups across bundles led to stages.
- **Fix:** So does any total without a block column.
- **Test:** `a_total_whose_groups_stay_in_their_bundles_may_have_no_block`.

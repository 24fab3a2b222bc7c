# New rows hid a lost shard

Found by an independent test of imports. A folder lost one shard and gained another, of other blocks. It was imported
without `--replace`, and a run erased the lost rows.

**Cause.** Rows were summed over the whole range of the files that went.

**Fix.** They are counted block by block, and logs are matched by their index. Counting by bundle, as first designed,
would have missed this very case. A shard that was deleted from the store cannot be counted, so it may go from among
others only if the new files have exactly its number of rows.

**Test.** `new_rows_make_up_for_no_lost_ones`. It fails on 0.2.0.

**Cost.** The blocks and `log_index` of the files that went and came are read. Without that column, new rows in the very
same blocks still make up for lost ones.

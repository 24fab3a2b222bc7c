# A follower exited once a file in the store was deleted

**Found by:** An independent test of feeds.

**How it showed:** After a reorg or a compaction that deleted the old files, each start exited 2.

**Cause:** `--from-block` read the deleted file, to copy its earlier rows.

**Fix:** They are taken from the new files, and the recorded sums are compared. A refused append is tried as `--from-block`.

**Test:** `files_in_the_store_may_be_deleted_for_a_reorg_or_a_compaction`.

**Cost:** A compaction is recorded as a reorg that changes nothing.

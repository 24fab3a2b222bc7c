# A short overlap erased rows, though its hashes showed no reorg

**Found by:** An independent test of reorgs.

**How it showed:** A daily `--from-block` of the last 64 blocks lacked half their rows, or a column. The refresh took them from
the table.

**Cause:** A retraction lifts every guard.

**Fix:** The import is refused if a block keeps its hash and loses rows or columns.

**Test:** `blocks_that_keep_their_hashes_keep_their_rows_and_columns`.

**Cost:** A correction that takes rows from such blocks needs `--replace`.

An independent review found that whole blocks could still go. One that nothing vouches for is now missed too, if a later block keeps its
hash and none changes. Values that become null were [mended later](overlap-with-nulls-erases-values.md).

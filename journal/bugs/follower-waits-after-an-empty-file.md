# A follower waited for ever after an empty file

**Found by:** An independent test of feeds.

**How it showed:** It waited for the blocks of a file that it had imported.

**Cause:** It found the source's end by its files, and an empty one is not listed.

**Fix:** It goes by the source's coverage.

**Test:** `a_reorg_may_only_take_a_files_last_log_and_files_may_be_empty`.

**Cost:** None.

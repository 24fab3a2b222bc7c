# A follower erased the blocks after an exclusive end

**Found by:** An independent test of feeds.

**How it showed:** With Substreams's names, a late or resent file was taken for a reorg.

**Cause:** Its name claimed the next file's first block, of which it had no rows.

**Fix:** A name's last block proves nothing if another name of its series begins there. An overlapping append does not compare it either.

**Test:** `files_with_exclusive_ends_may_come_late_or_again`.

**Cost:** None.

# A follower took a long gone fork for a reorg

**Found by:** An independent test of feeds.

**How it showed:** A thousand blocks after a reorg, it exited 2 for the orphaned file, and its hint erased the later blocks.

**Cause:** It forgot the winner's file, but not the orphan.

**Fix:** A file that forks before the horizon counts only if it is newer than the source's later files.

**Test:** `an_orphan_that_the_source_never_had_stays_one_long_after_its_reorg`.

**Cost:** It keeps the hashes of 2,000 blocks' files.

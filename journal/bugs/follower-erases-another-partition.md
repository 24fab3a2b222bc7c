# A follower erased another partition's rows

**Found by:** An independent test of feeds.

**How it showed:** A second contract's file of the same range was taken for a reorg, and the first one's rows went.

**Cause:** A block that one name claimed, and that only the other file had rows of, proved a fork, whatever their partitions.

**Fix:** A missing hash counts only within one dataset and partition.

**Test:** `another_partitions_file_is_no_reorg`.

**Cost:** Files in folders such as `monday/` and `tuesday/` prove a fork only by different hashes.

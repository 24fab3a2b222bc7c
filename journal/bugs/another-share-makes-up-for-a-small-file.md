# Another share made up for a small file

**Found by:** The oracle, on seed 80007997.

**How it showed:** A sparse source without a key lost one partition's file and gained another's, with a row in the same block. The
import passed without `--replace`.

**Cause:** Rows were counted by block over all partitions. A file's own rows were sought only if it spanned rows of files that
stayed, which one of a single row never does.

**Fix:** Each partition or shard is counted by itself, and where it has fewer rows, those must be found whole. So must the rows of
a very small numbered file, if its series gains a number.

**Test:** `imports/shares.rs`, and the oracle's `no_partition_makes_up_for_anothers_small_file`.

**Cost:** Rows that both change and move to another partition need `--replace`.

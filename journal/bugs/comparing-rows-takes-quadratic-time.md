# Comparing rows took quadratic time

**Found by:** An independent test at full size.

**How it showed:** A move's comparison took 8, 16, 38 and 105 s for 5, 10, 20 and 40 million rows. A `--diff` of 36 million had not ended after 100 s.

**Cause:** Where a bundle's hashes outgrew memory, its files were read and hashed again for each share of them.

**Fix:** The files are read once, and each row's hash and place are dealt into shares on scratch disk. A second reading fetches the rows that a sample or an error shows.
In test builds on a busy machine, a diff of 5, 10 and 20 million rows took 3, 8 and 11 CPU s, against 8, 23 and 56. Each is one run.

**Test:** `a_diff_reads_no_more_for_having_little_memory`, and the two beside it for a key and a move.

**Cost:** 24 bytes of scratch for each row of such a bundle, and 8 more for each float that may have been rounded.

# The check of hashes read a file again for each of its bundles

**Found by:** An independent test of the changes to SQL.

**How it showed:** A submit over one 8 MiB file of 20,000 bundles was refused after two minutes, if each bundle had a zero hash that
`WHERE` left out, or if it used `NOT IN`.

**Cause:** Keys are computed a bundle at a time, and each bundle fetched and decoded its row groups. The deadline allows for
reading each file once.

**Fix:** The bundles of a file are read together, as many as fit in 16 MiB, and cut apart in memory. Those without rows are skipped.
Larger bundles are streamed one by one, as before.

**Test:** `a_file_of_many_bundles_is_not_read_again_for_each` counts the reads.

**Cost:** Up to 16 MiB of rows, and two copies while they are sorted, on the scheduler. Some reads are wasted on finding how many
bundles fit. The plan still runs once for each bundle, and the deadline does not grow with their number.

# A small mapped file killed a healthy function

**Found by:** A reading of the fix for [mapped files on a RAM disk](mapped-files-escape-the-limit-on-a-ram-disk.md).

**How it showed:** With scratch on a RAM disk, a function read a one-row table through `pa.memory_map`, deleted the file, and
went on working. It failed for using over 512 MiB of scratch space.

**Cause:** A process that holds such a file is charged with every page that it has ever touched, and all that it has written.

**Fix:** That guess never counts for more than the whole disk holds.

**Test:** `a_file_that_only_a_mapping_holds_counts_for_no_more_than_its_disk_holds`. The real case fails on 0.4.0.

**Cost:** None. The guess can still be too high on a disk that is half full, or holds more than `worker.slot_scratch`:
`known_issue_a_small_file_that_only_a_mapping_holds_counts_as_small_on_a_busy_disk`.

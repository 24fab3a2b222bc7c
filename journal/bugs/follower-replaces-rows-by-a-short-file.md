# A follower replaced rows by a short file

**Found by:** An independent test of [the fix for files that land out of order](follower-stalls-after-files-out-of-order.md), before its release.

**How it showed:** A reorg's first file came after its later ones, and one of those was written again with fewer rows under the same hashes. The follower took it, and the source lost those rows.

**Cause:** The follower's own `--replace` turns off the import's check of rows. It had only counted the files that have each hash.

**Fix:** It also counts each block's rows. Of a file in the store that was overwritten before it could read it, it knows only that each block had one.

**Test:** `a_late_reorg_takes_no_rows_of_a_later_file_that_is_written_again_with_fewer`.

**Cost:** Four bytes of the follower's memory for each block of a file.

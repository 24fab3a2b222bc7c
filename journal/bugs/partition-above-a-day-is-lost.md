# A partition above a day was lost without `--replace`

**Found by:** An independent review of this release's fixes.

**How it showed:** An export lacked `token=b/day=2`, and the rows of a new `token=c/day=2` made up the counts.

**Cause:** Only a file's last folder told its share of a block.

**Fix:** The folders above it count too, at the levels where the two exports share a name.

**Test:** `no_other_makes_up_for_a_partition_above_a_day`.

**Regression:** A folder that has all files made every partition below it a share. It no longer counts: `a_partition_that_has_all_files_is_no_share`.

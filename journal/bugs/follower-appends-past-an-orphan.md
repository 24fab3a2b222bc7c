# A follower appended past an orphan that the import had pointed out

**Found by:** An independent test of the follower's changes, beside 0.8.0.

**How it showed:** A file without a range in its name repeated block 21, lacked the source's block 22, and went on. 0.8.0 exited 2 with the hint `--from-block 22`. The follower now kept the orphan without a word. No release had this.

**Cause:** A refused append is tried again as `--from-block` at the source's end. That refuses earlier rows which the source lacks, but not those which the file lacks.

**Fix:** That attempt is left out if the file lacks an earlier block of its own series, unless the files may be shards.

**Test:** `a_file_that_repeats_a_block_but_lacks_a_later_one_is_not_appended_past_that`, and the next one.

**Cost:** None.

# Pieces read an unsorted file again

**Found by:** An independent test of hot bundles, before any release had pieces.

**How it showed:** A hot bundle was one file of 1.2 GB that was not sorted by block. Each of its pieces read all of it, which took 76 s on a slow store, against 41 without pieces.

**Cause:** The listing gave each file's range of blocks, and nothing of their order.

**Fix:** An import notes a file of 128 MiB or more whose row groups' ranges add up to over one and a half times its own. Only row-wise functions have such a bundle in pieces.
The footer decides, and not the rows, so that a file which is listed again without being read gets the same record.

**Test:** `a_file_that_is_not_sorted_is_cut_by_rows_but_not_by_blocks`, `a_footer_shows_whether_row_groups_share_their_blocks`

**Cost:** None where files are sorted.

**Still open:** A file that an earlier release imported has no such note until it is imported again. Nor has a run's own file, or one with a single row group or no statistics.

# The copy of a join with a hole erased rows that were filled in

**Found by:** An independent comparison of random runs and publishes with those of 0.4.0. No release had it.

**How it showed:** `t` was a copy of `holey JOIN whole`, and an update filled its hole. The copy, run again, erased those rows. It also
erased rows of old tables whose own files could no longer be checked. 0.4.0 refused all of these.

**Cause:** Doubts were excused if the sources came from the same imports as the target. The same imports can be combined in
another way, or have other files.

**Fix:** Where the target had a sure source and no source is sure now, nothing is excused. Where its files were never
checked, only the very same files are.

**Test:** `a_copy_that_is_made_again_does_not_erase_the_rows_that_were_filled_into_its_hole`, and new cases in
`a_join_whose_files_are_gone_is_made_again_from_sound_ones_and_not_from_a_hole`. That test and
`a_sparse_join_is_replaced_by_the_same_join_and_not_by_a_hole` no longer require a copy to be accepted there.

**Cost:** An old copy of a sparse join whose files have expired is not made again in place. Write a new table, and `publish` it
with `--allow-shrink`.

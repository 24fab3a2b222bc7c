# Quiet blocks that came after a reorg were not in doubt

**Found by:** An independent review of the follower, before its release.

**How it showed:** An import with hashes lagged when another took a reorg, and then gained a file of the old fork without rows. Their join lacked the new fork's rows, with exit 0. So it did if the quiet blocks lay before the first row of a file without a range in its name.

**Cause:** The doubt covered only blocks that the import had, and took such a file to begin after the rows before it.

**Fix:** The doubt also records the old fork's blocks that the import lacks. They join it unless a later row of their own file shows their fork. A file without a range begins at its first row, or at its `--from-block`.

**Tests:** `a_source_with_hashes_is_in_doubt_in_the_quiet_blocks_that_it_gains_after_a_reorg`, `a_file_without_a_range_shows_no_fork_before_its_first_row_unless_its_import_began_there`.

**Cost:** A sound import by hand needs `--blocks` or `--from-block` in those cases. A doubt has one more field, which is empty in old records.

# A unique hash was doubled across versions and passes, and sound runs were refused

**Found by:** Independent reviews of the fixes for unique keys.

**How it showed:** Two unfinished runs with a reorg between them doubled a hash. So did a refresh whose other pass failed, or that
had `--skip-gaps`. Meanwhile a superseded run, a lost file, a hash that is only part of its key, and a published running sum each
blocked sound work.

**Cause:** Two versions of a source were never compared, and a pass trusted the others to succeed. The refusals came from
comparing more than could be written, and from proving no hash through stages.

**Fix:** The files of two versions are indexed together. A pass is compared with every bundle that it does not write, so a hash
leaves one before it enters the next, and a run that moves one is always held back. An unfinished run counts only where no newer
one has written. A lost file is judged by its input, and the rest of a key is computed before a refusal. Windows and limits leave
a row its hash.

**Test:** In `checks`: `two_unfinished_runs_of_one_source_are_compared_across_a_reorg`,
`a_refresh_that_fails_where_a_hash_was_does_not_double_it`, `a_failed_run_is_not_compared_where_a_newer_one_has_written`,
`the_input_of_a_lost_file_shows_which_hashes_it_had` and `two_bundles_may_share_a_hash_that_is_only_part_of_a_key`. Also
`a_running_sum_or_a_limit_inherits_a_unique_hash`.

**Cost:** If the bundles of two runs exchange hashes, each pass waits for the other, and the refresh is blocked. A lost file
still blocks once its input has expired, and Python still cannot keep such a key.

# A unique hash was doubled by a failed run, a refresh, or two runs at once

- **Found by:** Independent reviews of this release's fixes.
- **How it showed:** A table with `--unique transaction_hash` had one twice. Meanwhile a run was refused for a hash that it filtered out.
- **Cause:** Only a user's submit compared its sources with the target, and it took every bundle of the run for replaced.
- **Fix:** Passes are compared too, and each run with the sources of unfinished ones, one submit at a time. A run that may move a hash is held back until all its bundles are made. Before a refusal, the function's own keys are computed.
- **Test:** In `checks`: `a_run_that_fails_where_a_hash_was_does_not_double_it`, `a_refresh_compares_a_unique_hash_with_the_bundles_of_another_import`, `a_unique_hash_is_compared_with_what_an_unfinished_run_may_write` and `a_unique_hash_may_be_in_rows_that_the_run_leaves_out`.
- **Cost:** Each run and refresh of such a table indexes the target's new files. Two versions of one source were [compared later](unique-hash-across-versions-and-passes.md).

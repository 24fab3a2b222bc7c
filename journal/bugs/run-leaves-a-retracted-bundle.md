# A run left a retracted bundle

Found by an independent test of the documented limits. After a reorg across a bundle's end, a run of the whole table
exited 0, and left the last bundle's orphans beside the new fork.

**Cause.** Only a refresh removed bundles.

**Fix.** The transaction that settles a run's last job removes the bundles that it asked for beyond its sources, if
older runs hold them and all their blocks are retracted.

**Test.** `a_run_without_an_end_removes_a_retracted_bundle_and_no_older_one_refills_it`.

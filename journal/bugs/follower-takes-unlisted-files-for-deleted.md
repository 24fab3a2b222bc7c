# A follower took files outside its folder for deleted

**Found by:** An independent test of the follower's changes, beside 0.8.0.

**How it showed:** With earlier files in `logs_old/` beside `logs/`, or left out by `--only`, it waited for good at a reorg in their last bundle, and the orphans stayed. No release had this.

**Cause:** A file of the source counted as deleted if its name began with the location's text, and the listing lacked it.

**Fix:** Only a file that the listing would have given counts.

**Test:** `the_sources_files_that_a_follower_does_not_list_are_not_taken_for_deleted`.

**Cost:** None.

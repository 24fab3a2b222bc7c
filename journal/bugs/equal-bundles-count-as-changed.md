# A large rerun, or one of many, replaced the files of equal bundles

- **Found by:** Independent tests of the paged state and of a crowd of users.
- **How it showed:** An identical rerun of 42,000 bundles counted thousands as changed, and replaced their files. So did some of 120 small reruns that were opened together.
- **Cause:** A run waited for its first page of digests at most, and not even for that past the sixteenth open of a request. A bundle whose page was late passed for changed.
- **Fix:** A run starts only once it has all pages. The first names the others, which are asked for together. Holding back only the seals would have needed the same wait in trials, diffs, reviews and their recoveries.
- **Test:** `reruns_that_are_opened_together_all_keep_their_files`, `a_rerun_keeps_the_files_of_every_page_also_through_a_takeover`.
- **Cost:** A run's start, and its work after a takeover, wait for one request for every eight or so full pages of 8,192 bundles.

# A refresh named a gap in the sound source of a join

**Found by:** An independent test of daily jobs.

**How it showed:** After `restore logs`, the error said that `blocks` lacked blocks, and advised retracting them.

**Cause:** All listings were cut to the shortest, and the first by name was reported.

**Fix:** The shortest is reported, and the hint goes by the uncut listings.

**Test:** `the_refresh_of_a_join_names_the_source_that_got_shorter`.

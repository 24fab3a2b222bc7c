# A rerun could wait for a survey that nobody made

**Found by:** A review of the survey of older sources.

**How it showed:** Only in a test. 0.3.0 made a table from an older import that it had doubts about, and the source then got
another version. After the upgrade, a rerun's commits in unsure blocks stayed open until the first version expired.

**Cause:** A commit waited for a second pass over that version, but passes were made only behind tables of 0.2.0 and earlier.

**Fix:** They are made behind the runs of 0.3.0 too.

**Test:** `the_survey_that_a_rerun_of_a_table_of_0_3_0_waits_for_is_made`.

**Cost:** Those versions are read once more.

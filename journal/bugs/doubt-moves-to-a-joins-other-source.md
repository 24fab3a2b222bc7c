# A join can lose rows where the doubt moves to its other source (open)

**Found by:** A review of the fix for joins with sparse sources.

**How it showed:** Only in a test. A table joined a dense source with one that was unsure of some blocks. Then the second was
imported so that it vouches for them, and the first with a short hole there. A rerun erased the table's rows in that hole.

**Cause:** A run records that some source was sure of a block, and not which.

**Fix:** None. Refusing every doubt from other files than before would stop the rerun of any join whose sparse source was
exported anew or appended to. A fix needs each source's unsure blocks in a run's record, which earlier runs lack.

**Test:** `known_issue_a_join_keeps_its_rows_where_the_doubt_has_moved_to_its_other_source`, expected to fail.

**Cost:** None.

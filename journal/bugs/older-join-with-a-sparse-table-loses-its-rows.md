# A join with a sparse source could lose its rows

**Found by:** An independent test of the fixes to upgrades.

**How it showed:** 0.2.0 had joined two sources, one of them sparse. After an `import --replace` of the other that lacked a small
file, a rerun erased the table's rows there. A review found that a copy of such a join could lose its rows in any release, and
that a join of 0.3.0 or later could not be updated.

**Cause:** A table counted as empty wherever it was unsure, unless its own run had recorded that another source was sure. 0.2.0
recorded no such thing, and a run from the join has only one source.

**Fix:** A table counts as empty only where no import behind it was sure. Runs pass that on, and those of earlier releases are
traced source by source. The submit asks the catalog where rows are at risk, so `risks.rs` judges both it and each commit.

**Test:** `a_join_with_a_sparse_source_and_its_copies_keep_their_rows_whichever_release_made_them`,
`a_join_with_a_sparse_source_can_be_updated_and_stays_protected` and
`a_join_with_a_sparse_source_is_updated_and_copied_and_its_rows_stay_protected`.

**Cost:** One more request to the catalog, for a submit whose source is unsure where its target may have rows.

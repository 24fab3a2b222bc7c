# A changed join can erase rows in a hole that it already had

**Found by:** An independent comparison of random runs and publishes with those of 0.4.0, which has the same loss.

**How it showed:** A table was `whole LEFT JOIN holey`, or `holey UNION ALL patch`. A run of `holey JOIN whole` then erased its rows
in the hole.

**Cause:** The catalog knows which imports a run reads, and not which of them its rows come from. The same import was unsure before,
and another is sure, as in any rerun of a join with a sparse source.

**Fix:** Where an import is unsure, a commit [compares the rows in each block](../censuses.md) with those that it replaces.

**Test:** `an_outer_join_over_a_hole_is_edited_freely_but_takes_no_rows_away_there` and
`no_run_erases_the_rows_that_an_update_has_patched_into_a_hole`.

**Cost:** A worker reads the block column of such a bundle's old and new files, unless their rows are the same.

# A changed join can erase rows in a hole that it already had (open)

**Found by:** An independent comparison of random runs and publishes with those of 0.4.0, which has the same loss.

**How it showed:** A table was `whole LEFT JOIN holey`, or `holey UNION ALL patch`. A run of `holey JOIN whole` then erased its rows
in the hole.

**Cause:** The catalog knows which imports a run reads, and not which of them its rows come from. The same import was unsure before,
and another is sure, as in any rerun of a join with a sparse source.

**Fix:** None. Refusing another function would stop every edit to such a join. A fix needs a commit to say in which unsure blocks it
has rows, and the same of the rows that it replaces.

**Test:** `known_issue_another_function_over_the_same_imports_keeps_the_rows_in_their_hole` and
`known_issue_a_join_that_is_run_again_keeps_the_rows_that_were_patched_into_its_hole`, expected to fail.

**Cost:** None.

# An unchanged table between blocks a refresh

- **Found by:** The oracle of refreshes, in 3 of 1,800 new histories. It repeats on the real programs.
- **How it showed:** A source that is joined both above and below a copy lost rows that neither join had matched. Every refresh of the lowest table failed, until the copy was run again.
- **Cause:** The first join's rows come out the same, so the copy is not made again, and keeps the source's earlier counts. The guard against erasure then takes the two states for a table that has missed rows.
- **Fix:** Where a run reads a bundle of an import in its present state and an earlier one, a table that is not stale counts as made from the present one.
- **Test:** `a_joined_source_may_lose_and_gain_rows_that_a_table_between_never_used`
- **Cost:** Such a run's open reads the histories of the tables above.
- **Regression:** An independent review found that the submit and the open then disagreed on which states had been cleared. The submit now clears all: `a_join_to_the_copy_of_a_filter_follows_a_reorg_that_misses_that`.

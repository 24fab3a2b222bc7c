# An earlier release's copy lost its trail once the table between was written again

**Found by:** An independent test of upgrades.

**How it showed:** 0.2.0 had copied `t` through a staging table, which was refreshed after the upgrade. Publishing the copy
dropped a fix. With a change that had been written back, a repair applied it twice.

**Cause:** Those runs recorded no ancestry, and that of the staging table's present rows stood in for it.

**Fix:** It is worked out from the marks that the run read, which name the runs behind those rows. **Still open** if the table
between has been purged: its runs' inputs went with it, and they alone said which rows had been read. To refuse every such copy
would refuse sound ones for good.

**Test:** `a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_written_again` and
`a_change_that_an_earlier_release_wrote_back_is_known_though_the_table_between_is_reused`. Both failed without the fix.
`known_issue_a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_purged` shows the rest.

**Cost:** A question about such rows follows every earlier run behind them, not one for each table.

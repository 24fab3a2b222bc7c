# An earlier release's copy lost its trail once the table between was written again

**Found by:** An independent test of upgrades.

**How it showed:** 0.2.0 had copied `t` through a staging table, which was refreshed after the upgrade. Publishing the copy
dropped a fix. With a change that had been written back, a repair applied it twice.

**Cause:** Those runs recorded no ancestry, and that of the staging table's present rows stood in for it.

**Fix:** It is worked out from the marks that the run read, which name the runs behind those rows. If the table
between has been purged, the [outlines](../ancestry.md#purged-tables) of its runs stand in. What 0.3.0 and 0.4.0 recorded of a trail that they had lost is
worked out again.

**Test:** `a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_written_again` and
`a_change_that_an_earlier_release_wrote_back_is_known_though_the_table_between_is_reused`. Both failed without the fix.
So did `a_copy_of_an_earlier_release_lacks_a_fix_though_the_table_between_is_purged`,
`a_change_that_an_earlier_release_wrote_back_is_known_though_the_table_between_is_purged` and `what_format_4_could_not_trace_is_traced_again`.

**Cost:** A question about such rows follows every earlier run behind them, not one for each table.

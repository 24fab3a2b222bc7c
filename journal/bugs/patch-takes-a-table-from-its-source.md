# A patch took a table out of the daily job

- **Found by:** An independent test of refresh.
- **How it showed:** After `--blocks 0:3000` from an export of just those, a longer table followed that export, and stopped growing.
- **Cause:** A run that ended with one of its sources counted as meant for all later blocks.
- **Fix:** That no longer counts if its `--blocks` name an end that the table's earlier sources pass. The table's own end was not used, since that depends on when refreshes ran.
- **Test:** `the_end_of_a_patchs_own_source_is_not_the_tables`, and `a_table_moves_to_a_source_that_goes_as_far_as_its_old_one` for a sound case.
- **Cost:** A move to a shorter source with a named end needs `--using`.
- **Upgrades:** A run of 0.6.0 counts as a patch if its table had gone further by then, or if only its own source has not done so by the upgrade: `an_upgrade_tells_a_patch_from_a_move`.

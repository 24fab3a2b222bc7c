# A redo of a partial rerun applied its change twice

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A staging function was tidied and rerun on one bundle, and the stage written back. A redo of the rerun on
the other bundles applied the change again. A redo did so too after a rollback had brought its change back, once that table
was purged.

**Cause:** An earlier text was looked for only in the rerun's own bundles. In a purged table, a run was taken to lie behind all later ones.

**Fix:** In other bundles, an earlier text counts if the rerun read the same rows as it did, or if its change reached the source after the rerun.
Otherwise it is an earlier step, and a trial in a staging table that was used before is still redone. A purged table's history follows from the
[outlines](../ancestry.md#purged-tables) of its runs.

**Test:** `a_rerun_of_one_bundle_is_not_redone_over_its_change_in_others`, `a_rerun_is_not_redone_over_the_part_of_an_earlier_text_that_was_written_back` and
`a_redo_does_not_read_a_change_that_a_rollback_brought_back_in_a_purged_table`. All failed without the fix.
`a_trial_on_new_rows_is_redone_on_those_that_went_through_its_table_before` holds what must still be accepted.

**Cost:** One small record for each run.

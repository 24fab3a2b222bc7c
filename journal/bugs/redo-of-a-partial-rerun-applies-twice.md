# A redo of a partial rerun applies its change twice (open)

**Found by:** An independent test of the fixes to tables' history.

**How it showed:** A staging function was tidied and rerun on one bundle, and the stage written back. A redo of the rerun on
the other bundles applied the change again. A redo does so too after a rollback has brought its change back, once that table
is purged.

**Cause:** `is_new_in` looks for an earlier text only in the rerun's own bundles. For a purged table, `presumed` goes by the
order of runs.

**Fix:** None yet. Looking in all bundles refuses a trial in a staging table that was used before.

**Test:** `known_issue_a_rerun_of_one_bundle_is_not_redone_over_its_change_in_others`. The second case has none.

**Cost:** None.

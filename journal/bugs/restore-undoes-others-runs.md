# `restore --to` undid the runs of others

**Found by:** An independent test of the operator's tools.

**How it showed:** An analyst who could not roll back another's run undid it with `restore --to`.

**Cause:** Only the right to write the table was checked.

**Fix:** The catalog checks the owner of each later run that stands or could go on, when the restore opens.

**Test:** `only_the_operator_restores_over_the_runs_of_others`. It failed on the earlier logic.

**Cost:** On a shared table, a restore over the runs of others needs the operator.

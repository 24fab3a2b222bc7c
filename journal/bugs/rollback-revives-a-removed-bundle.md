# A rollback brought back a bundle that a refresh had removed

**Found by:** The check of a recorded history against the promises.

**How it showed:** A refresh removed a retracted bundle, and a later run's recipe filled it from the new fork. The rollback of that run
put the orphaned rows back, which the table had not had when the run began.

**Cause:** An undo gives a bundle what the standing recipe last made. A removal left no record, so that was still the orphaned rows.

**Fix:** A removal is recorded as its recipe's last remake, with no rows. Voiding all earlier rows instead would lose those of an older
run that read another source.

**Test:** `an_undo_does_not_bring_back_what_a_refresh_had_removed_before_the_undone_run`.

**Cost:** One small record for each removed bundle.

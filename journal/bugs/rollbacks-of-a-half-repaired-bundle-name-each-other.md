# The rollbacks of a half-repaired bundle named each other

**Found by:** An independent test of the operator's tools.

**How it showed:** After the first repair of a bundle with two updates, the rollback of each update was refused, and said to roll back the other first.

**Cause:** `undo::due` finds that the standing update did not read the repair's rows, and names it as the obstacle.

**Fix:** If that update is no newer than the run that the undo names, the refusal names the next repair.

**Test:** `a_bundle_that_was_left_half_repaired_is_undone_only_once_it_has_its_updates`. It failed without the fix.

**Cost:** None.

# The rollbacks of a half-repaired bundle name each other (open)

**Found by:** An independent test of the operator's tools.

**How it showed:** After the first repair of a bundle with two updates, the rollback of each update is refused, and says to roll back the other first.

**Cause:** `undo::due` finds that the standing update did not read the repair's rows, and names it as the obstacle.

**Fix:** None was tried. The hint should name the next repair. That repair, or `restore --to` the run beneath the updates, goes on.

**Test:** `known_issue_the_rollbacks_of_a_half_repaired_bundle_do_not_name_each_other`.

**Cost:** None.

# Publishing a stale copy dropped a fix

**Found by:** An independent test of tables and undo.

**How it showed:** A table was copied, then fixed, and the copy was published over it. The fix and the copy's stale mark
were gone.

**Cause:** `publish` did not compare the copy with its original, and the stale check skipped that input afterwards.

**Fix:** `publish` refuses a table that lacks a change to the one that it replaces, also through tables between the two.

**Test:** `a_copy_is_not_published_over_a_fix_that_it_lacks`. It failed on the earlier logic.

**Cost:** A publish scans the bundles of each target that the new table was made from, and of theirs.

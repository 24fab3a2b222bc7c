# An upgrade took one Python file for two functions

**Found by:** An independent review.

**How it showed:** Under 0.6.0, a file was run again on the last blocks after its source had gained a column. After the upgrade, the table could be neither read nor refreshed.

**Cause:** Runs without a hash of their packages were compared by their whole locks, which also cover the columns that they read.

**Fix:** Two such runs are compared by their text, as their release did. So other packages between two runs of 0.6.0 still go unseen.

**Test:** `two_runs_without_a_hash_of_their_packages_are_compared_by_their_text`.

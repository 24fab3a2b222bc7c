# A total changed its chain behind a lookup

**Found by:** An independent review of this release's fixes.

**How it showed:** One chain's total was replaced by another's, if the first only filtered a lookup that filtered the second.

**Cause:** The right side of a semi join was taken for an arm of a union, since it too is required.

**Fix:** Only the sources whose rows the plan returns count as arms.

**Test:** `a_total_may_gain_an_arm_of_a_union`.

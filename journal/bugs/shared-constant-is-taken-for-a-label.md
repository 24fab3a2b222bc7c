# A constant in every arm was taken for a label

**Found by:** An independent model of the guard on replacing rows.

**How it showed:** With `1 as w` in each arm of a union, `sum(w)` refused a new arm as a gap.

**Cause:** Any constant in an arm counted as telling the arms apart.

**Fix:** One that is equal in both does not.

**Test:** `a_constant_that_all_arms_share_is_no_label`.

# A sparse source's row on a middle fork blocked its joins (open)

**Found by:** An independent test of refresh.

**How it showed:** After two reorgs, the refresh said that `logs` was on an earlier fork, and the table kept its orphans.

**Cause:** `logs` disputed no block of the sparse source's first fork, and so counted as on that fork.

**Fix:** None. This rule passed the test, but eases a guard, and was left out for want of an independent review:
Rows whose own blocks have been orphaned since are of no later fork.

**Test:** `known_issue_a_sparse_source_may_have_a_row_only_on_the_middle_one_of_three_forks`.

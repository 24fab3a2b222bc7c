# A copy of a running total blocked runs of old blocks (open)

**Found by:** An independent test of refresh.

**How it showed:** After an append, a run of only a table's old blocks was refused, since `logs` had "fewer rows".

**Cause:** The copy's old bundles were not made again, and still named the shorter `logs` as read whole.

**Fix:** None. This rule passed the test, but eases a guard, and was left out for want of an independent review:
Before it refuses, the guard adds what the source's other bundles have read, where none of them is stale.

**Test:** `known_issue_old_blocks_may_be_made_again_from_a_copy_of_a_running_total`.

# A copy does not shorten once its source has lost an arm

**Found by:** An independent test of refresh.

**How it showed:** One arm of a union had a reorg, and the update that added the other was rolled back. The copy's refresh failed
for the retracted blocks.

**Cause:** The swap excused only blocks that were retracted since the held rows were made. These had been retracted before.

**Fix:** It also excuses the blocks that the held rows record as retracted from every arm that is left. So does the guard on replacing
rows, where that import still has none.

**Test:** `a_copy_shortens_with_a_table_whose_other_arm_is_rolled_back`.

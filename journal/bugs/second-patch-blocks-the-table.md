# A second patch amid refreshed blocks blocked the table

**Found by:** An independent review of the new rule of claims.

**How it showed:** After a patch and its redo, the function for all later blocks was unknown.

**Cause:** Each run moved the table's supposed end, so the next one there reached it.

**Fix:** Only a run that touches the end moves it. A redo of the last bundle's own run says nothing new.

**Test:** `patches_amid_refreshed_blocks_leave_the_end_alone` and `a_redo_of_the_last_bundle_leaves_a_choice_as_it_is`.

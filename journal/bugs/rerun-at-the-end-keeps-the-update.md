# A rerun that ended an update was no rival

**Found by:** An independent test of refresh.

**How it showed:** The first function was run again on the last blocks. New ones got the update all the same, even with `--using`.

**Cause:** A run was no rival if it was like any step of the claimed recipe.

**Fix:** The whole recipe at the end is compared with the claimed one.

**Test:** `a_rerun_at_the_end_is_a_rival_until_it_has_the_same_updates`.

# A removed scratch folder stopped all submits

**Found by:** An independent test of limits.

**How it showed:** The scheduler answered 503 until a restart.

**Cause:** The folder was made only at start.

**Fix:** It is made for each slot.

**Test:** `nodes_whose_scratch_folders_are_removed_make_new_ones`.

**Cost:** None.

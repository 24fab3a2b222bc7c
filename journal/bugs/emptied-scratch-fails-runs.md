# An emptied scratch folder failed every Python run

**Found by:** An independent test of limits.

**How it showed:** A cleaner emptied an idle worker's folder. Runs failed until a restart.

**Cause:** The slot lived on without its folder, and its errors counted as the function's.

**Fix:** They are the node's, and a slot whose folder has gone is replaced.

**Test:** `nodes_whose_scratch_folders_are_removed_make_new_ones`.

**Cost:** Work in that slot starts again.

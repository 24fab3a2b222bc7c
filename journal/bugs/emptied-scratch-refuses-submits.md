# An emptied scratch folder refused every Python submit

**Found by:** An independent test of limits.

**How it showed:** Valid functions were refused with exit 2.

**Cause:** The check's process lived on without its folder, and its errors counted as the function's.

**Fix:** They are answered as unavailable, and a process whose folder has gone is replaced.

**Test:** `nodes_whose_scratch_folders_are_removed_make_new_ones`.

**Cost:** None.

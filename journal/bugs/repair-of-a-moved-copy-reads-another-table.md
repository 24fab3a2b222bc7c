# The repair of a copy that was moved aside read another table

**Found by:** An independent test of tables' history.

**How it showed:** A copy was published over its source, and later moved aside. Its repair read whatever had the name, and
exited 0.

**Cause:** The original was chosen only if the name's present table had the copy's change.

**Fix:** It is also chosen if the copy once took its name.

**Test:** `a_copy_that_was_moved_aside_is_still_repaired_from_its_original`. It failed without the fix.

**Cost:** None.

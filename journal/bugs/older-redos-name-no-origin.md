# A rollback left the rows of a redo that 0.2.0 had made

**Found by:** A review of the table's history.

**How it showed:** A bad run was repaired under 0.2.0. After the upgrade its rollback exited 0, and the repaired bundle
kept the bad rows.

**Cause:** Formats 1 and 2 do not tell a redo from another run of the same function.

**Fix:** Such a run counts as a redo if it applied an earlier run's function to the same rows, within that run's blocks.
It is then in the way of that run's undo. Taking it for a repair would have undone a run that nobody named.

**Test:** `a_run_is_not_rolled_back_from_under_a_redo_of_format_2`.

**Cost:** An old rerun of the same function on the same rows must be rolled back before the first. If the first was
undone already, its blocks show as half rewritten.

# A rollback left the bad rows that a repair had made

**Found by:** An independent test of tables and undo.

**How it showed:** A bad run was repaired as `verify` said. Its rollback exited 0, and the repaired bundle kept the bad
rows.

**Cause:** Nothing recorded that the repair stood in for that run.

**Fix:** A redo records its origin. A repair is undone with it, and any other redo is in the way of its undo, as an
update is. `a_repair_is_rolled_back_with_its_run_and_comes_back_with_it` holds the first.

**Test:** `a_run_is_not_rolled_back_from_under_its_redo`.

**Cost:** A plain redo must be rolled back first. For those of 0.2.0, [the origin is presumed](older-redos-name-no-origin.md).

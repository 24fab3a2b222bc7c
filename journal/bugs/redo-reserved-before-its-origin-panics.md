# A rollback panicked if a redo was reserved before its run

**Found by:** The simulator, and then a reading of the code.

**How it showed:** `rollback` did not end.

**Cause:** The search for undos between a run and its redo took the redo's number to be the larger.

**Fix:** There are none if it is the smaller.

**Test:** `a_run_is_rolled_back_though_its_redo_was_reserved_before_it`.

**Cost:** None.

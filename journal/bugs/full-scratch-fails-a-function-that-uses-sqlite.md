# A scratch disk that others filled could still fail a function

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** A function that writes with SQLite used up its tries on a disk that other files had filled.

**Cause:** The worker took the blame only if the error had the system's words for a full disk. SQLite and NumPy have their
own.

**Fix:** The words are no longer read. Any failure on a disk that others have filled is the worker's, and the run waits for a
fit one.

**Test:** `a_failure_is_excused_in_any_words_but_only_if_others_filled_the_disk`.

**Cost:** If every worker's disk is that full, a function with a real mistake waits too, and fails only once there is room.

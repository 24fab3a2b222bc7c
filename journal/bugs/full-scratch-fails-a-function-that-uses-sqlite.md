# A scratch disk that others filled can still fail a function

**Found by:** An independent test of the fixes to imports and tables' history.

**How it showed:** A function that writes with SQLite used up its tries on a disk that other files had filled.

**Cause:** The worker takes the blame only if the error has the system's words for a full disk, and SQLite has its own.

**Fix:** None yet. The disk's free room at the failure should decide.

**Test:** None: it needs a disk that a test can fill.

**Cost:** None.

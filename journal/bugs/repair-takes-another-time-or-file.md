# A repair took another time or file than its rows had

**Found by:** An independent test of recovery.

**How it showed:** A total with `now()`, a spared bundle with `now()`, and a table whose lookup had lost a file could not be
repaired.

**Cause:** Stages ran with the repair's time, and a spared bundle with its refresh's. A version that was read whole named its
damaged file for good.

**Fix:** A repair records the time of its rows. A spared bundle is replayed with the function and time of the run that staged its
files. The plan lists what has taken the place of each file that was read whole.

**Test:** `repairs/damage.rs`.

**Cost:** None.

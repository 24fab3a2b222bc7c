# A prepared interpreter ignored a pinned version

**Found by:** An independent test of Python functions.

**How it showed:** A function asked for one pyarrow, and ran with another.

**Cause:** Nothing compared its dependencies with what was installed.

**Fix:** A version that the function rules out is refused. The others go into the run's lock, and a worker must have the
same.

**Test:** `mistakes_are_refused_at_submit_and_leave_nothing`.

**Cost:** None. [Markers](markers-are-not-evaluated.md) were a bug of their own.

# An index that was down failed a run

**Found by:** An independent test of Python functions.

**How it showed:** A worker's install failed for a moment, and used up the bundles' tries.

**Cause:** Any error in getting a function ready counted as the function's.

**Fix:** Such a fault ends the attempt as `Unfit`. It uses no try, and the worker rests from that run.

**Test:** `with_no_fit_worker_a_run_waits_and_says_why`, and `a_run_waits_for_a_broken_interpreter_and_says_why` for the
same path in the slot.

**Cost:** With no fit worker, a run waits. See [the decision](../blame.md).

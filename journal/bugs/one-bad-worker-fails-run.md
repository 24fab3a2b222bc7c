# One broken interpreter failed a run

**Found by:** An independent test of Python functions.

**How it showed:** A sound function used up its tries on one of two workers.

**Cause:** Any error in getting a function ready counted as the function's.

**Fix:** Such a fault ends the attempt as `Unfit`. It uses no try, and the worker rests from that run.

**Test:** `one_bad_worker_fails_no_bundle_whether_or_not_it_knows_the_fault_as_its_own`,
`a_run_waits_for_a_broken_interpreter_and_says_why`.

**Cost:** With no fit worker, a run waits. See [the decision](../blame.md).

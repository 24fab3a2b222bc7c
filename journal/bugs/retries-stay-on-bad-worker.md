# Retries stayed on the worker that failed them

**Found by:** An independent test of limits.

**How it showed:** One worker without pyarrow got all three tries of most bundles.

**Cause:** The least loaded worker got each retry, and that is the one that fails fastest.

**Fix:** Such a fault ends the attempt as `Unfit`. It uses no try, and the worker rests from that run. Any other retry
avoids its last worker for five seconds.

**Test:** `one_bad_worker_fails_no_bundle_whether_or_not_it_knows_the_fault_as_its_own`,
`a_run_waits_for_a_broken_interpreter_and_says_why`.

**Cost:** With no fit worker, a run waits. See [the decision](../blame.md).

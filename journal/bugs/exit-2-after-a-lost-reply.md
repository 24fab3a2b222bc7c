# `run` exited 2 after a lost reply

Found by an independent test of the clients.

**How it showed.** The look for the active node was then refused, and the run committed.

**Cause.** That refusal was returned without regard to the earlier try.

**Fix.** After a try without an answer, a refused look is reported as an unknown outcome.

**Test.** `a_refused_probe_does_not_settle_a_try_that_had_no_answer` in `crates/client/tests/failover.rs`.

**Cost.** None.

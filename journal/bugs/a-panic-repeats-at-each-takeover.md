# A panic in a control loop repeated at each takeover

**Found by:** A run on 800 slots, and a reading of the code.

**How it showed:** One bad run stopped both nodes of a role at every restart.

**Cause:** Neither loop caught a panic.

**Fix:** The catalog tries each call and job in a transaction of its own. A commit that panics twice is `conflicted` if its job is
open, and an open is refused if it has no run. The scheduler ends its term, and stores a count against the run that it was
stepping. At two that run's unsealed bundles fail, and at four it is parked until an upgrade. A panic in a step that runs share
counts against all that are active. At two they take turns, so the next two meet only their cause, and fail it.

**Test:** `panics.rs` in the tests of both cores. The simulator makes the catalog panic at reads of every kind of step, and with
`--panics` the scheduler too.

**Cost:** A bad run costs up to four takeovers. Those beside it may lose their shared scans. Shared steps park no run, so a panic
that goes on after every active run has failed still repeats.

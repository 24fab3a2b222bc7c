# A submit waited 16 minutes on a frozen scheduler

Found by an independent test of the clients.

**How it showed.** `run` said nothing, instead of exiting 4.

**Cause.** A waiting request gave up only if another node took over.

**Fix.** It also gives up once its node has answered no probe for as long as a takeover may take.

**Test.** `a_request_gives_up_on_the_only_node_when_it_freezes` in `crates/client/tests/failover.rs`.

**Cost.** One more probe every 2 s while a request waits. A node that is silent for 45 s gives exit 4, even if it would
have answered later.

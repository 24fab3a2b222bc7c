# `--give-up-after` was ignored

Found by an independent test of the clients.

**How it showed.** With a frozen scheduler, a limit of 3 s took 70 s.

**Cause.** The limit was looked at only once a request had failed.

**Fix.** Each read has what is left of the limit, or at least 3 s, beyond the wait that it asks for. The client also
gives up on a silent node.

**Test.** `following_gives_up_on_a_frozen_scheduler_before_its_request_times_out`, and
`a_request_gives_up_on_the_only_node_when_it_freezes` in `crates/client/tests/failover.rs`.

**Cost.** None.

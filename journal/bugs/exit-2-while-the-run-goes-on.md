# `run` exited 2 while its run went on

Found by an independent test of the clients.

**How it showed.** Its user was revoked while it followed the run.

**Cause.** A refused status read was reported as a refusal of the command.

**Fix.** A command that cannot follow an accepted run exits 4.

**Test.** `a_command_that_may_no_longer_follow_its_run_exits_4` in `crates/rebundle/tests/cluster/strict_requests.rs`.

**Cost.** None.

# 0.2.0's `run` exited 2 during an upgrade

Found by an independent test of the operator's tools.

**How it showed.** It was following its run, which went on and committed.

**Cause.** Its probe was refused with a 409, which that release takes for "nothing has changed".

**Fix.** The probe gets a 503 with the same message, so the command exits 4.

**Test.** `only_its_own_release_gets_a_link_or_finds_a_node`.

**Cost.** An old command keeps trying for as long as in a takeover before it shows the message.

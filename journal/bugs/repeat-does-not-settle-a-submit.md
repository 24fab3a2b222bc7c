# A refused repeat did not settle a submit

Found by an independent test of the clients.

**How it showed.** `run` exited 4, and its repeat with the same ID exited 3. The first submit then arrived, and
committed.

**Cause.** The repeat had a reservation of its own, and the first one stayed good.

**Fix.** Before it reports a refusal, the client withdraws its user's reservations of that ID, up to its own. If the run
has been accepted meanwhile, it attaches. If it cannot withdraw them, it exits 4.

**Test.** `a_refused_repeat_settles_a_submit_whose_outcome_was_unknown`.

**Cost.** One more request for each refused submit.

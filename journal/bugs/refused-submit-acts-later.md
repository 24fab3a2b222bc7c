# A refused submit ran later

Found by an independent test of the clients.

**How it showed.** `run` exited 3. A copy of its request came later, and the run committed.

**Cause.** The refusal left no trace, and the reservation stayed good.

**Fix.** [Answers are recorded](../recorded-answers.md) under a key that each copy of the request carries. The command
also withdraws its reservation.

**Test.** `a_refused_submit_or_resume_stays_refused_when_there_is_room`.

**Cost.** See that entry.

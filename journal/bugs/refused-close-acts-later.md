# A refused `close` acted later

Found by an independent test of the clients.

**How it showed.** `close` of a running run exited 2. A copy came after the run had failed, and closed it for good.

**Cause.** The refusal left the revision as it was.

**Fix.** [Answers are recorded](../recorded-answers.md) under a key that each copy of the request carries.

**Test.** `a_refused_close_does_not_act_once_the_run_has_failed`.

**Cost.** See that entry.

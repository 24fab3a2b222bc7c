# A refused `resume` acted later

Found by an independent test of the clients.

**How it showed.** `resume` exited 3. A copy of its request came later, and the cancelled run overwrote the table.

**Cause.** The refusal left no trace, so the same request was obeyed once there was room.

**Fix.** [Answers are recorded](../recorded-answers.md) under a key that each copy of the request carries.

**Test.** `a_refused_submit_or_resume_stays_refused_when_there_is_room`.

**Cost.** See that entry.

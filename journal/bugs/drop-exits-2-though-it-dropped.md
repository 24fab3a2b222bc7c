# `drop` exited 2 though it had dropped the table

Found by an independent test of the clients.

**How it showed.** A gateway sent the request twice, and passed on the second answer.

**Cause.** The catalog could not tell a request's own copy from someone else's change.

**Fix.** [Answers are recorded](../recorded-answers.md) under a key that each copy of the request carries.

**Test.** `the_copy_of_a_change_is_not_refused_for_what_the_first_did`.

**Cost.** See that entry.

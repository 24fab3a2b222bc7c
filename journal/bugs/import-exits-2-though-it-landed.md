# `import` exited 2 though it had landed

Found by an independent test of the clients.

**How it showed.** The reply was lost, the catalog restarted, and someone appended before the second try.

**Cause.** The client trusted the new process's refusal, and the catalog knew a repeat only by its content.

**Fix.** [Answers are recorded](../recorded-answers.md) under a key that each copy of the request carries. If the
process stopped between the change and its record, the answer is "unknown".

**Test.** `copies_get_the_first_answer_even_from_a_successor`.

**Cost.** See that entry.

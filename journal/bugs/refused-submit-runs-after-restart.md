# A submit ran after a restarted scheduler had refused it

Found by an independent test of the clients.

**How it showed.** The first try was held up, the second exited 3, and then the first arrived.

**Cause.** The client trusted a refusal unless the same process had left a try unanswered. But a request goes to an
address.

**Fix.** [Answers are recorded](../recorded-answers.md) under a key that each copy of the request carries. After a try
without an answer, the client trusts only a recorded refusal.

**Test.** `a_refused_submit_never_runs_though_an_earlier_try_arrives_later`,
`copies_get_the_first_answer_even_from_a_successor` and `after_a_try_without_an_answer_only_a_final_refusal_counts`.

**Cost.** See that entry.

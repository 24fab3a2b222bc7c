# The copy of a request without a key acts later

This is open, for programs that call the HTTP API without an `Idempotency-Key`.

**Found by:** An independent test of the clients.

**How it shows:** A submit, `resume` or `close` is refused, and a copy of it arrives once the reason has passed. The copy of a drop is
refused for what the first did. The copy of a withdrawal that names no `seq` takes a later submit of that ID.

**Cause:** Such a copy has the same bytes as a new try, which 0.2.0's documents tell programs to send after a 429.

**What was tried:** [Recorded answers](../recorded-answers.md) mend it wherever there is a key. Using up the revision or reservation, or
requiring a key, would break programs that follow those documents.

**Test:** `crates/rebundle/tests/cluster/known_issues/requests.rs`, expected to fail.

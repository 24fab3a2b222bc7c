# One very wide submit stopped every later one

Found by an independent test of the limits.

**How it showed.** A submit had over 64 MiB of column names. No run could start after it, even after a restart.

**Cause.** The run was recorded without being weighed. Its open shared a request with every other call, the link closed
on that request's size, and the same request went again for ever. A reply with many descriptions could do the same.

**Fix.** A table's columns may take 4 MiB, and those of a function's sources 16 MiB. Both are checked before anything is
recorded. Control requests and their replies are packed by bytes. A link carries a message of up to 1 GiB, so an open
that 0.2.0 recorded reaches the catalog, and is run or refused.

**Test.** `crates/scheduler-core/tests/core/messages.rs`, `columns_past_the_limit_are_refused_with_the_limit`, and
`a_burst_of_large_messages_waits_its_turn`.

**Cost.** Each control call and answer is serialised once more, to weigh it.

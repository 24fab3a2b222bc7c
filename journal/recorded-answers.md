# Recorded answers

Exit codes 2 and 3 promise that nothing has changed. Ten bugs broke that in two ways: a refused request's copy acted later,
or the copy of a request that had acted was refused.

## Options

| Option | Why not |
|---|---|
| The client reports every refusal after a lost try as unknown | It cannot see a proxy's copies. Submits also got no verdict from a full successor |
| Each refusal uses up its revision or reservation | 0.2.0's documents tell programs to repeat a submit or resume after a 429, with the same `seq` or `revision`. They would be refused for ever. It also needs a write at every place that refuses, and does nothing for the copy of a success |
| **A key for each request, and one layer that records the answer** | Chosen |

Only the sender knows whether it is sending a copy or trying anew, so the request has to say.

## How it works

`crates/node/src/http/receipts.rs` wraps the changing routes of the catalog and the scheduler. Copies take turns. The first is
noted as begun, carried out, and its answer is stored before it is sent. A copy that finds only the note is carried out too,
which its revision makes safe. If it is refused, the recorded answer is "unknown", since the first may have been the cause.

A submit needs no note: its copy attaches to the run, so only refusals are stored. A reservation keeps its key in its own
record, so that no crash can part them.

A withdrawal is a new request about an earlier one, so a key does not order it. It names the highest reservation that it means.

## Cost

- Two more writes to the state for each change, and one for a refused submit. An accepted submit costs one read.
- Up to 10,000 answers for each user at each role, of at most 16 KiB. A copy that comes later than that counts as a new try.
- Without a key, [the same request again](bugs/copies-without-a-key-act-later.md) stays refused.

The layer is outside the state machines, so the simulator does not cover it.

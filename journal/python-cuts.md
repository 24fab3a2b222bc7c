# Making a `transform` independent of its splits

In 0.1.0 a `transform` was cut anywhere, and one process kept its variables from bundle to bundle. 0.2.0
gave it whole blocks, and tried to detect state and work across blocks. Independent tests then found
eight ordinary functions that the detectors missed, and three honest ones that they failed or refused.
Neither can be detected in arbitrary code. So the defaults now need no detector, and speed needs the
author's word. The code is `crates/engine/src/task/batches.rs` and `crates/engine/src/python`.

## Where batches end

| Option | |
|---|---|
| **One block a call** | The default. Its rows can be stated without a condition. It costs 1,000 calls a bundle, at 0.2 to 0.7 ms each |
| Whole blocks, as many as the pace allows | Not built: right for groups, but any other function's rows would still follow the clock |
| A size that the trial measures | Not built: it would go into the lock, so one function would have several digests |
| **Sections fixed by the rows of each block** | With `BATCH_ROWS`. A bundle has about eight, of 128 to 16,384 rows. A span owns those that begin in it, so the scheduler needed no change |

A section's blocks cross in one IPC stream, a batch each, so every array starts at its buffer's start. Small
outputs are copied at once, since a function may reuse their memory, and go back together.

With `BATCH_ROWS`, a section's first call gets one block, and the bytes that it gives size the next. That keeps a function
that multiplies its rows within its memory, and depends on nothing outside the section. The price: a
bundle of few but costly rows splits eight ways at most, and one block never does.

In a 512 MiB slot, one block of 300,000 rows of 256 bytes fits, and one of 3 million rows of 32 bytes does not.

## State

| Option | A bundle | |
|---|--:|---|
| Compare a checksum of all that the file can reach, and reuse the process | 9 to 77 ms | 0.2.0. It cannot see into a library, and took a filling cache for state |
| Trust only listed libraries | | Built and dropped: the list is a judgement, and no proof |
| Fork after the imports | 20 to 110 ms | It hangs after Polars has started, and the sandbox forbids it |
| **A new process and folder for every task** | 300 to 640 ms | Nothing can be left over. It is now [a fork](python-templates.md) |

A new process does not make a split safe, so only `STATEFUL = False` allows one. Without it a hot bundle
stays on one slot, and a lost worker loses all of it. For 42,000 bundles on 800 slots, those figures
make 16 to 34 s for the processes and 11 to 37 s for the calls. A file that takes 10 s to load adds nine
minutes. With no process to keep warm, the scheduler no longer gives a Python run turns of five seconds.

pyarrow imports pandas, where that is installed, when it first sees a Python value. 0.2.0 hid pandas from
that look to start sooner. But pyarrow's C++ side looks only once, and then took `NaT` for the year 1. So
pandas is no longer hidden. That took one start from 0.28 to 0.69 CPU seconds, and from 61 to 107 MiB, on a
loaded machine.

## What is left of the trial

A running total that starts over in each block is well defined, but seldom what its author meant, and
`BATCH_ROWS` may be set in error. So the sample is still given whole and in pieces of whole blocks. The
probe that copied one row into every block is gone: its invented ties refused honest windows.

A process for each pass would make about twenty for one submit. So passes share one, and only a
difference, a failure or a preview is taken again in a new one.

Values are compared as they would be stored, and 32-bit floats by a sum with a tolerance. Before that,
16 of 120 checks of honest functions were refused, for how a library typed a batch or for a last bit.

## Runs of stored format 1

Their accepted results are spans of rows, so they resume by rows, as they began.

## Runs of stored format 2

They keep their batches, and what they have left of a bundle is split no further. A bundle that 0.2.0 had
already split is finished in those pieces, with no look for state.

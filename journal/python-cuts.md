# Making a `transform` independent of its splits

A `transform` was cut anywhere, by a pace that followed the clock, and one process kept its variables
from bundle to bundle. Only a trial at submit stood between that and wrong rows. Four ordinary
functions passed the trial and committed wrong rows: two groupings behind a filter that no sampled row
passed, a `HAVING` that only one airdrop met, and a dict that a rare event filled. The code is
`crates/engine/src/task/batches.rs`, `crates/python/src/rebundle_{state,libraries}.py` and
`crates/engine/src/python/cuts.rs`.

## One block a call

Batches of whole blocks, the same in every attempt, were not enough. A running total or a deduplication
behind a rare filter passed the trial, and its rows followed bounds that mean nothing.

Milliseconds of a worker's CPU time for each bundle, the median of three runs on one slot. Development
builds on a machine with a load average of 20 to 80, so differences of a tenth are noise. Each figure
includes a share of starting one interpreter, for runs of 8, 20 and 20 bundles. The function is job C.

| Logs in a bundle | 421,000 | 25,500 | 2,550 | Right? |
|---|--:|--:|--:|---|
| Before (4119fee) | 615 | 100 | 61 | Only if the sample shows the fault |
| Every batch again in two halves, and compared | 712 | 122 | 73 | No: two rare rows in one half still meet |
| A new process for each bundle | 946 | 430 | 382 | Only as to state between bundles |
| **One block a call, the default** | 1,140 | 531 | 396 | Yes, by construction |
| **`BATCH_ROWS = 16384`** | 631 | 99 | 61 | If the file's word holds |

The halves were tried inside the function, and the new process by `STATEFUL = True`, both with large
batches. Checking large batches exactly means calling each block too, which costs the sum of both. Doing
so only for sparse output would miss a rare price that is carried forward into dense rows.

Other functions, on 4 bundles of 60,000 logs:

| | Before | Default | `BATCH_ROWS = 16384` |
|---|--:|--:|--:|
| Row by row, in plain Python | 298 | 332 | 275 |
| A filter and a column in Polars | 312 | 1,980 | 282 |
| The same in pandas | 395 | 4,490 | 395 |
| The same in DuckDB, now in a new process for each bundle | 348 | 4,510 | 797 |

So the default is dear: up to 4 s a bundle, whatever its size. It was chosen because it is the only
one whose rows can be stated without a condition. Job C's file sets `BATCH_ROWS`, as any row-wise
decoder may. Not built: proving a function row-wise by tracing its pyarrow calls, which would give
simple ones large batches unasked. Job C goes through numpy's view of a buffer, and would not qualify.

A section's blocks cross in one IPC stream, a batch each, so every array still starts at its buffer's
start. Small outputs are copied at once, since a function may reuse their memory, and go back together.

## Where larger batches end

| Option | |
|---|---|
| Whole blocks, as many as the pace allows | Not built: right for groups, but any other function's rows would still follow the clock |
| A size that the trial measures | Not built: it would go into the lock, so one function would have several digests |
| **Sections fixed by the rows of each block** | A bundle has about eight, of 128 to 16,384 rows. A span owns those that begin in it, so the scheduler needed no change |

With `BATCH_ROWS`, a section's first call gets one block, and the bytes that it gives size the next. That keeps a function
that multiplies its rows within its memory, and depends on nothing outside the section. The price: a
bundle of few but costly rows splits eight ways at most, and one block never does.

CPU seconds of a filter and a slice in pyarrow, with the interpreter's start. Development builds, once
each, on a loaded machine:

| Bundles | Before | After |
|---|--:|--:|
| 12 of 100,000 rows | 0.97 | 1.09 |
| 100 of 3,000 rows | 0.83 | 1.42 |
| 200 of 10 rows | 1.04 | 1.26 |

The middle row is 16 calls in place of one or two: 6 ms a bundle. Larger sections would spare that, but
a costly bundle of that size could then hardly be split. It is probably also why Python on bundles of
middling size costs 70% more than in 0.1.0; that was not measured apart. In a 512 MiB slot, one block of 300,000 rows of 256
bytes fits, and one of 3 million rows of 32 bytes does not.

## State

| Option | |
|---|---|
| Run the file again for every bundle, and never split | Not built: hot bundles would not spread, and every function would pay for its tables each time |
| Read the text alone | It misses state behind an argument or an object. It is kept to foretell, since it sees branches that no sample takes |
| Fork for each task | The sandbox forbids it, and it would not say whether a split is safe |
| **Compare a checksum of all that the file can reach** | The C pickler walks it. What cannot be pickled counts as state |

A task starts from the loaded state, so a result may end inside a bundle only where the checksum is
back at that. A task that sees a change claims the rest of its bundle. If that has been given away it
fails, so a tail that another slot computed without the state is never sealed. Having the scheduler
start such a bundle again in one piece would spare the failure, and was not built.

The checksum cannot see into a library: a DuckDB sequence, a logger, numpy's print options and a
cache's size all counted rows unseen. Patterns for each would never be complete, so the rule was turned
round. Listed libraries, named plainly and with their settings left alone, are trusted. Anything else
counts as state, and gets a new process for each bundle. A cache counts too, since keys that are equal
need not be the same, as `Decimal("1.0")` and `Decimal("1.00")`. The patterns for DuckDB's statements
and the search of a cache's results are gone. The list is a judgement about those libraries, not a proof.

A new process for every function would spare that judgement between bundles, at the price in the first
table. It would not say whether a split is safe, so the list would still be needed.

Wrong guess: that reading an object leaves its pickle alone. A pandas frame's changed, so frames are
hashed by their values.

## What is left of the trial

A running total that starts over in each block is well defined, but seldom what its author meant, and
`BATCH_ROWS` may be set in error. So the sample is still given whole and in pieces of whole blocks. Dealing rows out to part neighbours is gone,
and so are the passes that looked for memory. One wanted row is still copied into every block, for
functions behind a rare filter; columns whose values each lie in one block are left alone.

Values are compared as they would be stored, and 32-bit floats by a sum with a tolerance. Before that,
16 of 120 checks of honest functions were refused, for how a library typed a batch or for a last bit.

## Runs of stored format 1

Their accepted results are spans of rows, so they resume by rows, as they began.

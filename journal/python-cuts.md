# Making a `transform` independent of its splits

A `transform` was cut anywhere, by a pace that followed the clock, and one process kept its variables
from bundle to bundle. Only a trial at submit stood between that and wrong rows. Four ordinary
functions passed the trial and committed wrong rows: two groupings behind a filter that no sampled row
passed, a `HAVING` that only one airdrop met, and a dict that a rare event filled. The code is
`crates/engine/src/task/batches.rs`, `crates/python/src/rebundle_state.py` and
`crates/engine/src/python/cuts.rs`.

## Where batches end

| Option | |
|---|---|
| One block a call | Not built: 1,000 calls a bundle, at 0.2 to 0.7 ms each, is more than an ordinary bundle costs. `BATCH_ROWS = 1` asks for it |
| Whole blocks, as many as the pace allows | Not built: right for groups, but any other function's rows would still follow the clock |
| A size that the trial measures | Not built: it would go into the lock, so one function would have several digests |
| **Sections fixed by the rows of each block** | A bundle has about eight, of 128 to 16,384 rows. A span owns those that begin in it, so the scheduler needed no change |

A section's first call gets one block, and the bytes that it gives size the next. That keeps a function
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
a costly bundle of that size could then hardly be split. In a 512 MiB slot, one block of 300,000 rows of 256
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

Wrong guess: that reading an object leaves its pickle alone. A pandas frame's changed, so frames are
hashed by their values.

## What is left of the trial

A function that numbers or deduplicates a whole batch is now repeatable, but means nothing. So the
sample is still given whole and in pieces of whole blocks. Dealing rows out to part neighbours is gone,
and so are the passes that looked for memory. One wanted row is still copied into every block, for
functions behind a rare filter; columns whose values each lie in one block are left alone.

Values are compared as they would be stored, and 32-bit floats by a sum with a tolerance. Before that,
16 of 120 checks of honest functions were refused, for how a library typed a batch or for a last bit.

## Runs of stored format 1

Their accepted results are spans of rows, so they resume by rows, as they began.

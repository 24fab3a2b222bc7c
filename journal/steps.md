# One task for runs of any sources

A mixed dozen over logs, transactions, traces and blocks read its sources 4.4 times. Runs shared a scan only if their
lists of sources and their splitting were equal, and a block-local run lost its pushdown when it shared. There were three
feeders, for rows, blocks and whole bundles. Now one task reads the union of its runs' sources, and `task/steps.rs` feeds it.
The change is 3a879a88, and the wait for a burst is e400175c.

**Every time here is from a machine with a load of 20 to 250 on 32 cores. Differences under 15% are noise.** Bytes are exact.

## What a position counts

A row-wise run's positions were rows, and a block-local run's were blocks. One task needs one kind. Only the last option was built.

| Option | Against it |
|---|---|
| Blocks for all, with fractions of a block | A row-wise run over unsorted files would deal them to disk, and each part of a split would read all of them. Stored results would need a migration |
| Blocks for ordinary bundles, and rows for hot ones | Hot bundles are 40% of the bytes, and would be read twice |
| Each job reports in its own kind, and the slot translates | Unsorted files have no translation |
| **A row-wise job counts blocks while it shares with a block-local one** | One more fact in each lease, result and job record |

The first lease or result fixes a job's kind, and it is free again when the job has neither. A result of the other kind is
taken to overlap every accepted one, so the old rule for rivals decides. A row-wise job that spends 2 s in one block leaves the task.
If it has results by blocks and is stuck alone too, it drops them and starts again by rows, where a split can fall anywhere.

## Cutting steps

The whole span must be known to be sorted before the first step, since a checkpoint cannot be taken back. So looking
ahead in one scan is not enough. A first scan counts the block column, and shares the files' footers with the second.
It notes where each block ends, and the second scan stops there, so no batch is cut or copied. A span that is small enough for one step is not counted.

Unsorted rows are dealt onto at most 128 shelves. A file for each shelf and route would be thousands of open files, so a shelf
holds one-row batches with a list for each route.

On the mixed dozen a step has 18 routes, 31,000 logs and 7 MB on average.

## Gains

| Mixed dozen, binary, 4 bundles, first submit, one pair | CPU s | Times the source |
|---|--:|--:|
| Before | 10.5 | 4.40 |
| With this, and [each byte read once](reading-once.md) | 5.8 | 2.06 |

The two were not measured apart. With so few bundles, the check of hashes and late runs are probably most of what is read twice.

## Waiting for a burst

[Waiting for late runs](sharing-scans.md#a-burst-of-submits) had been rejected, as it saves no time. But eight slots begin half of 16 bundles
at once. Now a scan under 3 s old stops after 22% of its bytes while submits keep coming. In virtual time, with the standard faults:

| Dozen | Bytes: no wait | Wait | Done, ms: no wait | Wait |
|---|--:|--:|--:|--:|
| 200 bundles, submitted at once | 1.06 | 1.06 | 4,627 | 4,627 |
| Over 450 ms | 1.22 | 1.18 | 4,853 | 4,902 |
| Over 1,200 ms | 1.60 | 1.21 | 5,517 | 5,915 |
| 20 bundles, over 100 ms | 1.33 | 1.20 | 3,860 | 4,225 |
| Over 300 ms | 1.75 | 1.20 | 3,984 | 4,244 |

So it costs up to 9% of the time where cores would otherwise be idle. A first version counted bundles and not bytes. It stopped
too early, as the cheapest go first: 1.10 and 5,030 ms over 450 ms.

On real processes, with 16 bundles and 8 slots, the dozen reads 0.73 times the source at best, as it names only some columns.
The counts include the runs with the switches below, and four without faults.

| Submits | Runs | Median | Over 1.3 |
|---|--:|--:|---|
| At once | 43 | 0.92 | 1.45, 1.80 |
| Over a tenth of the time | 10 | 0.95 | 1.72 |
| At once, but the first over these sources | 9 | 1.55 | All, from 1.32 to 2.30 |

The last row includes 0.22 for the check of hashes, and the runs that wait for that check join late. The other misses were not traced.
A submit whose catalog reply is dropped could cause them, since a scan waits for none longer than 1 s.

## What gained nothing

Each was a switch in one build, never committed. CPU seconds on 16 bundles, as medians of three, in two rounds.

| Change | First | Second |
|---|--:|--:|
| None: steps of at most 40,000 rows | 11.9 | 10.6 |
| 20,000 rows | 12.3 | |
| 80,000 rows, with twice the memory for them | 10.9 | |
| mimalloc keeps freed pages for a minute | 11.1 | |
| Twice the memory for scans | 10.4 | 9.5 |

The last looked like a tenth, and was written. On a quieter machine it took 10.3 s against 9.7, and 10 MiB more, so it was dropped.
Steps have [since become longer](cold-caches.md).

## What is left

With the machine nearly quiet and no faults, the dozen takes 1.6 s and 10.1 CPU seconds, so 6.2 of 8 cores are busy. Slots
hold tasks for 8.4 s in all, which is 1.05 s each. With the standard faults it takes 2.3 s, of which slots account for 1.4.
So slots seldom wait for the store, and the rest of the wall time is outside tasks: submits, commits, and a last round that fills only some slots.

Faulting in pages is 5% of the CPU time, and small allocations 3%. No single caller has many of those.

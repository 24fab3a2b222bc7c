# What watching Python's memory costs

After [the other overheads](python-overheads.md), a profile of the twelve with `SOURCE` gave 12% of its samples to walks of page tables,
10% to reads of `/proc` and 2% to lists of mappings. Two watchers look at each slot a hundred times a second. A slot of that dozen has seven
processes, of which five are frozen or have ended. By an estimate from resident sizes it held about 375 MiB, and it evicts at 384. So its quick bound was often over.

Figures are CPU seconds for 8 bundles with 2.2 million logs, on 4 slots. **The machine's load was 130 to 280 on 32 cores.** Watchers cost by the
clock, so a quiet machine gains less. The builds ran side by side, after a warm-up. Each run ended well, but its rows were not compared, and
the pool was not timed again.

## Changes

| Change | Measured on | Before | After | Kept |
|---|---|---|---|---|
| A frozen or ended process is measured again only if its `stat` has changed | The worker, which is mostly its watchdog | 2.15, 4.67, 4.39, 3.81 | 1.30, 2.70, 2.99, 2.65 | Yes |
| Within 48 MiB of evicting, a slot unmaps its code and trims its heap | The slots, which also gain from the first | 7.18, 11.36, 8.76, 9.19 | 6.24, 8.77, 8.24, 7.73 | Yes |
| The scratch watchdog parses only deleted mappings | The worker | 2.70, 2.99, 2.65 | 2.60, 3.08, 2.65 | Yes, although no gain shows |
| The scheduler keeps Python's checking slots apart from SQL's (76a7b70b) | New slots in a round | 5, 5, 4 | 8, 12, 6 | No |
| Huge pages from glibc and both jemallocs | Page faults of seven functions, outside a cluster | | 1 to 21% fewer, with times in no order | No |
| Advising `BATCH_ROWS = 65536` | Python, with DuckDB connecting in each call | 8.2 | 4.3 | No. The other seven took 0.81 to 1.27 times as long |

The first two were built together, and save about a tenth of the dozen's CPU time. No limit or rate of looking has changed.

## What is left

CPU ms for 282,000 logs in 18 calls, in a fork outside any cluster, and for a call on 60 rows:

| Function | The bundle | Of that, the kernel | Fork, load and a first small call | A later small call |
|---|--:|--:|--:|--:|
| pyarrow, transfers | 117 | 48 | 11 | 1 |
| Polars, ticks | 110 | 45 | 31 | 5 |
| pandas, prices | 414 | 59 | 48 | 15 |
| DuckDB, connected at load | 233 | 43 | 63 | 9 |
| DuckDB, connecting in each call | 852 | 137 | 87 | 45 |

In a cluster, their processes took 135, 155, 440, 370 and 1,020 for a bundle of about that size. So they are within 1.1 to 1.6 times this roofline.

- **Two aims lie beyond it.** A DuckDB function needs over 50 ms before it has done any work. And 18 connections cannot run at half the speed of the pool's one.
- No first call imports or opens anything. Its extra time goes with 500 to 3,200 page faults.
- The checks took 5 to 9 of the dozen's 27 to 37 s, and a user gets three at once. A check that outlasts its sample time loses its slot, and the
  next starts an interpreter. That happened 1 to 14 times in a round.

## Wrong guesses

- **That SQL took the checking slots which had templates.** They had been ended for being slow.
- **That two more libraries would make the dozen's templates evict each other.** With eth_abi and eth_utils, a warm round started none on the worker.

# Joins, aggregates, windows and round trips

The wide table had windows 3.6, aggregates 2 and joins 1.5 times slower than a pool of DuckDB
processes, and a small run taking 0.6 s on a store that answers in 30 ms.

Unless said, figures are CPU seconds of one slot in a release build, on 1.76 million logs in 16
bundles. "Hot" is one bundle of 4 million logs. The machine had a load average of 50 to 200 on 32
cores, and the same run moved by up to 80% from one minute to the next. So a "before" and its "after"
ran at the same moment, once each. DuckDB's figures are from another minute, and are only a guide.

## Most of the gap was the benchmark's proxy (b155baa)

Both of our columns passed through a proxy in Python, and the peer did not. The stand-in store now
adds the delay itself (`up --store-delay`), so the first column has no proxy and the second no cap on
throughput. With no change to the engine, on 9.6 million logs and 4 cores, in medians of three:

| | Wall s | CPU s | DuckDB, wall s | CPU s |
|---|--:|--:|--:|--:|
| Aggregate | 0.87 | 1.9 | 0.88 | 2.1 |
| Join | 2.11 | 4.8 | 1.85 | 5.6 |

A run's fixed cost was 0.11 s. The profiles of these two are flat: apart from the kernel clearing
pages, no function has 5%. So nothing was done to plain aggregates.

## The first survey

| Query | rebundle | DuckDB |
|---|--:|--:|
| Running `sum` and `lag` in a transaction | **6.46** | 1.24 |
| `row_number` by block and address | **3.01** | 0.75 |
| `count(*)` over a transaction | **1.57** | 0.42 |
| Top three addresses, and rows, of each block | 0.48, 0.47 | 0.34, 0.42 |
| `ORDER BY` address | 1.39 | 1.17 |
| `GROUP BY` hash, with a `count(DISTINCT)` | 0.82 | 0.55 |
| `DISTINCT`; `IN` a subquery | 0.31; 0.32 | 0.37; 0.36 |
| Self-join; `unnest`; string functions | 0.51; 0.78; 0.93 | 0.89; 0.97; 1.71 |

## Windows over many partitions at once (4558cd1)

The window's profile was `malloc`, and the hashing, comparing and dropping of `ScalarValue`s.
DataFusion keeps a key, a batch and a state for each partition, and these partitions have 1.5 to 3
rows. Now the common functions run once over a batch of whole partitions (`window/kernels.rs`), and
the rest are called for each partition without that state. At the first partition of over 131,072
rows, DataFusion's operator takes over, so whatever streamed before still does.

| | Before | After, with the sort below |
|---|--:|--:|
| Running `sum` and `lag` | 6.03 | 1.02 |
| `row_number` | 4.13 | 0.85 |
| `count(*)` over a transaction | 0.83 | 0.57 |
| Top three addresses; rows | 0.59; 0.58 | 0.34; 0.22 |
| Hot, `row_number` by block and address | 3.30 | 0.82 |
| Hot, `row_number` by address alone, which is handed over | 2.37 | 2.75 |

## A sort by words of key (4558cd1)

Keys are encoded by Arrow's row format, and sorted eight bytes at a time as integers. Input that does
not fit goes to DataFusion's sort. User CPU seconds, means of two rounds, all four at once:

| | `row_number` | Running | Count | Top rows | `ORDER BY` |
|---|--:|--:|--:|--:|--:|
| DataFusion's sort | 0.47 | 0.62 | 0.43 | 0.29 | 0.53 |
| **Ours** | 0.32 | 0.46 | 0.37 | 0.19 | 0.48 |
| And skipping a run's common prefix (removed in 7f16b69) | 0.34 | 0.46 | 0.36 | 0.20 | 0.47 |
| That, without compacting the output's views | 0.35 | 0.49 | 0.38 | 0.21 | 0.40 |

Compacting stays, since the next operator would be charged for the whole input with every batch. A hot
`ORDER BY`, which is handed over, took 2.86 s against 2.19, and 293 MiB against 268.

## A second survey, and aggregates with an order (3d37e2b)

Ten more queries found one more cliff. DataFusion keeps an accumulator and keys for each group of an
ordered aggregate. Now the input is sorted once by group and order, and the aggregate loses its
`ORDER BY`. For `first_value`, which `DISTINCT ON` becomes, that is done only in `blocks` functions.

| | Before | After | DuckDB |
|---|--:|--:|--:|
| `array_agg(... ORDER BY ...)` | 2.70 | 0.56 | 1.24 |
| `string_agg(... ORDER BY ...)` | 2.18 | 0.55 | 0.66 |
| `DISTINCT ON` | 2.11 | 1.04 | 1.16 |

The same survey had a moving average at 1.74 s against DuckDB's 0.77. A short frame is now a group
of an ordinary aggregate, which gets one row in each pass (79be1c8). A moving average went
from 1.86 to 0.81, and a moving `max` from 2.16 to 0.55.

## The side that a join holds (ba97f1e, c61a7f6)

Without statistics DataFusion holds the left side, which is where people write `logs`. A call now
knows each source's rows, and the sides change places when the right one is clearly smaller.

| | Before | After |
|---|--:|--:|
| Join by block | 0.50 | 0.38 |
| Hot, `IN` a subquery on transactions | 4.94 | 0.53 |
| Hot, join by hash alone, where neither side fits | 6.06 | 5.85 |

These are from ba97f1e. **That commit made the memory benchmark's join miss its 10% bound**, at
232 MiB for a tenth and 364 at full size, because the tenth no longer spilled. A whole bundle's join
is now swapped only for a side with an eighth of the cells. That join's ratio is under 7, so it runs as
it did, and the margin was chosen knowing so. A join whose smaller side fits still takes less memory
than one that spills.

At ab694c4 the join peaks at 341, 349 and 349 MiB (a tenth, full size, slow store), which is flat. **The
self-join on one key gave 132, 142 and 167, and misses the bound**, where 972417f gave 204, 203 and 206.
Its plan has not changed, and the writer has. The cause was not traced.

## Joins and aggregates in parts (7d617cc)

The figure for hot bundles, 2 to 5 times DuckDB's time, was old, and DuckDB had had no limit on memory.
`bench/run wide --hot` now gives it a slot's. Joins were the worst. One that did not fit was begun again as
a sort-merge join, and its profile was copying, comparing and merging rows whose order nobody wanted. A
large aggregate sorts and merges its groups in the same way.

Now rows are dealt out to 32 files by a hash of their key, and DataFusion's operator runs on each part.
A join first reads its left side ahead, and runs as before if that fits. A part that does not fit is dealt
out once more, and then its sides change places. The sort-merge join remains for what is left.

An aggregate's state cannot be taken out of DataFusion's operator, and its input says little of its size.
So the first 262,144 groups mark a bitmap and are aggregated as they come, and only rows without a mark
are dealt out. No group is ever in two places, so this needs nothing of the aggregate functions.

Wall seconds on 6 million logs of seed 5077, which nothing was tuned on. The builds alternated on a quiet
machine with AMD EPYC (family 25) cores. [Older figures](older-figures.md#a-hot-bundle-that-cannot-be-split)
has the method.

| | a09e169 | 7d617cc | DuckDB's median |
|---|---|---|--:|
| `join_by_hash` | 7.64, 8.38, 7.56 | 2.97, 3.03, 3.15 | 2.56 |
| `self_join` | 11.65, 12.39, 11.23 | 3.86, 3.72, 3.56 | 7.22 |
| `distinct_by_hash` | 10.52, 7.01, 9.17 | 4.03, 3.65, 3.96 | 4.41 |
| `totals_by_hash` | 2.24, 1.80, 1.95 | 1.35, 1.48, 1.41 | 0.98 |
| `window_by_hash` | 5.04, 4.93, 5.24 | 3.52, 4.71, 3.62 | 6.05 |
| `window_by_address` | 3.92, 4.23, 3.74 | 3.44, 2.91, 2.93 | 3.42 |
| `totals_by_address` | 0.57, 0.81, 0.59 | 0.48, 0.57, 0.64 | 0.27 |
| `in_subquery` | 0.81, 0.96, 0.97 | 1.01, 0.97, 0.94 | 1.05 |
| `by_hash`, on 64 ordinary bundles and 8 cores | 1.02, 0.74, 0.81 | 0.60, 0.68, 0.57 | 0.52 |

The last row's gain was not expected, and its cause was not traced. The memory benchmark's join fell from
about 350 MiB to 300. After the fix below, the first four gave DuckDB's rows again, but were timed only
under a load average of over 100: 3.39, 7.62, 4.99 and 1.92 s, against its 2.58, 7.48, 6.28 and 1.25.

**Spill files are read on the thread that computes.** DataFusion's go through Tokio's blocking pool. On a
loaded machine that cost 2.7 to 3.0 CPU seconds against 2.2 to 2.6 for `join_by_hash`, and 3.5 to 4.4
against 3.1 to 3.3 for `distinct_by_hash`. Windows showed no clear gain there, but it is the only change
that touches them.

**The first version slowed ordinary bundles**, since it hashed and marked every row of every aggregate.
`GROUP BY address` on 64 of them went from 0.85 CPU seconds to 1.2. Now the marks are made only if the
source has more rows than could each have a group, and are given up once groups have over eight rows.
That gave 0.85 against 0.95 for the old build.

Not built: a partial aggregate before the parts, which would hash every group twice even when all fit;
and windows in parts, since they were already near DuckDB's time.

## A check of joins and aggregates in parts (7d617cc)

Generated queries were compared with DuckDB. They had each kind of join, keys of mixed types with
nulls, one hot key, set operations, ordered aggregates, windows, limits and recursion. On 400 rows the
thresholds were shrunk, and each scatter was counted.

**One wrong answer.** In `SELECT a.id, b.id FROM a JOIN b ON a.id = b.id ORDER BY b.z`, DataFusion sorts
`b` below the join and drops `z` there. The join then declares no order, so it was scattered: the rows
came unordered, and an `OFFSET` kept the wrong ones. The rule now looks down to where an order is made.
It was found by reading. The first 1,400 queries missed it, since it takes a join that passes on every
column it gets. Once the generator made those, about one query in seven showed it.

| After the fix | Same rows, not empty | Of which scattered | Wrong, newly failing, or files left |
|---|--:|--:|--:|
| 400 rows, shrunk thresholds | 15,400 | 12,186 | 0 |
| 1.2 million rows, slots of 160 to 256 MiB | 217 | 146 | 0 |

Two costs were seen and left, in single runs in a 512 MiB slot, against the same build without the rule:

- **An aggregate scatters its input, not its arguments' values.** `max(length(text))` over 600,000
  groups wrote 572 MiB to scratch, where the groups alone had fitted in memory.
- **A join that changes sides holds the rows that it read ahead, uncounted.** With one hot key on both
  sides, resident memory grew by 323 MiB against 192. In nine other queries it grew less than before.

## Round trips

A trace of the store's requests, for 8 small bundles, had 14 in series, after one had been removed:

| | Request | Needed by |
|---|---|---|
| 1 | The catalog's write, before it describes the sources | Rule 9 |
| | A footer, for the share of bytes read | Only a dry run: **removed** (0bef57a) |
| 2 | A `HEAD` of each source's listing | Nothing, after the first time: **remembered** (e5c056f) |
| 3, 4, 5 | The run is recorded, opened, and its opening recorded | Rule 1 |
| 6, 7 | Read and upload | |
| 8 | The seal | Rule 3 |
| 9, 10 | The catalog checks the files, and commits | Rule 4 |
| 11, 12 | The same for the bundles that ended a moment later | Nothing: now **sent without waiting** (efefe77). They still trail by one |
| 13 | The outcomes and the end are recorded | Rule 7 |
| 14 | The scheduler confirms its term before it answers | Left: `done` is final, but one rule for all answers is worth 30 ms |

So 15 became 12, and a small run went from 0.62-0.65 s to 0.44-0.50, though under less load. Sending the
last commits early at first broke a test in which a limit appears between runs, since two requests left
before either could reveal it. It now applies to at most 64 commits.

A `blocks` task asked for its rows only once it ran, after the count of its blocks, and then waited
two round trips. It now asks for both while it waits, if its files lie within its blocks (52d6f8b).
That was not timed by itself.

## Still slower than DuckDB

- **Windows with no kernel**, over tiny partitions: a running `max` took 1.41 s against 0.95.
- **Small runs**: about 0.1 s, against 0.05 for a process that is already running and commits nothing.
- **Hot bundles without the block in their key**: a join by hash takes 1.2 times as long, totals by hash
  1.4 times, and totals by address twice. A third of the join is the kernel's work, mostly on scratch files.
  The totals by address are slow for the same reason as `query`.
- **`query`** spends 60% of its 0.6 CPU seconds hashing and comparing 9.6 million addresses, which
  the reader has just expanded from a dictionary.
- **Small bundles on a distant store.** A slot holds two tasks, and each waits for a footer, its data
  and its upload. When a bundle computes in 30 ms, that is most of its time.

## Wrong guesses

- **That joins and aggregates were slow.** It was the proxy.
- **That hot windows were twice as slow as DuckDB's.** With the same memory they took 0.8 and 1.1 times as long.
- **That a node which declares no order has none that the plan counts on.**
- **That the side that a join holds mattered only for speed.** It also decides whether a join spills,
  and so whether its memory is flat.
- **That our sort would speed up a plain `ORDER BY`.** It gained a tenth. Moving the rows costs more
  than ordering them.
- **That passes over long equal keys were the sort's cost.** Skipping them changed nothing.

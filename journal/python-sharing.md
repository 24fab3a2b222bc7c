# Python on a shared scan, without `SOURCE`

Twelve `transform`s over one table read it twelve times. The code is `crates/engine/src/task/backlog.rs`, `shared_scan/turns.rs` and
`crates/scheduler-core/src/work/transforms.rs`.

All figures are from a machine with a load of 50 to 240 on 32 cores, where the same work's CPU time varies by half. Each is one run.
So trust the bytes, and the shares of one profile, more than the seconds.

## The floor

CPU ms for a bundle of 340,000 logs, in plain Python. A pool reads, calls the function once, and writes. We may not pass the file's `BATCH_ROWS`, which is 16,384 in `bench/python`.

| Function | Pool: read | Function | Write | Function at 16,384 rows | At 65,536 |
|---|--:|--:|--:|--:|--:|
| pyarrow, a group by | 23 | 63 | 16 | 54 | 54 |
| pyarrow, transfers | 140 | 45 | 85 | 51 | 44 |
| DuckDB, connecting in each call | 57 | 71 | 5 | 966 | 276 |
| DuckDB, one connection | 88 | 49 | 5 | 120 | 66 |
| pandas, approvals | 91 | 216 | 14 | 213 | 171 |
| pandas, prices | 70 | 148 | 4 | 181 | 151 |
| Polars, ticks | 53 | 12 | 2 | 31 | 17 |
| Polars, transfers | 93 | 102 | 96 | 102 | 90 |
| Four row loops together | 318 | 3,540 | 54 | 3,319, by the block | |

**So the aims of 1.5 for twelve at once, and of 0.5 at worst, are beyond the floor.** The pool takes 5,460 for the twelve, and their calls alone take 5,040.
With one read and nothing else, the twelve reach 1.0, and the seven without the DuckDB that connects reach 1.4. That one cannot pass 0.14.

## Where a lone run's time went

DuckDB with one connection, over 48 bundles on 8 slots: 1.93 s, against the pool's 0.97.

| Part | CPU ms a bundle | Wait |
|---|--:|---|
| The submit and its check | 5 | 0.2 s, before any task. It is 0.07 to 0.28 s for the others, and 0.7 s for one that finds few rows and is searched for |
| Fetching | 7 | |
| LZ4, parsing, gathering | 30 | |
| The copy into shared memory, and the socket | 15 | |
| The rest of the slot: digest, writer, kernel | 26 | |
| Python, of which about 10 are the runner's | 178 | |
| The worker's watchdog | 5 | |
| Idle slots at the end, and the commit | | About 0.1 s |

A fork takes 2 to 3 ms, its exit 3 to 6, and its first call 3 to 20 more than a later one, for 800 to 3,500 page faults. A scan takes about 55.

## Options

| Option | |
|---|---|
| Every process alive, and called in each step | Twelve take about 500 MiB with their templates. An evicted one is forked again for every step, which costs more than its own scan |
| Crews of three or four that keep to their slots | Not built. It needs the worker to keep a slot for a crew, and reads three or four times |
| Share only the fetched bytes | The worker's cache does that. It saves 7 ms of the 55 |
| Hold the whole bundle, as for a `SOURCE` | An ordinary one takes 90 MiB and a hot one has no bound. Scratch may be in RAM, where it counts as the slot's memory |
| **A backlog of 104 MiB, worked off in turns** | One turn each for an ordinary bundle, flat memory and no scratch |

A function's sections are cut from the backlog by the rule that cuts them alone, so its calls are the same. One process runs at a time. Between turns it is parked under
[the old rule](python-parking.md), so no function sees another's files. One that keeps state is evicted last. If it is evicted, or cannot be parked, it leaves the task without a result.

Such a task is never split. So the scheduler gives it at most half of the work that is left for each slot, keeps SQL out of it on a hot bundle, and leaves out a function that costs twenty
times its read. A function that keeps state still has one position alone, and counts blocks only in company.

The ordered digest of a function that is called by the block, and gives rows of other blocks, may differ with its company. That only rewrites an unchanged bundle.

## What went wrong

- **The first build took 146 CPU seconds for seven functions, where reading alone took 88,** although it read 1.3 GB and not 4.2. Parked processes filled the slot to its line, so its watcher
  walked every process's page tables every 10 ms: 26% of all samples. Templates were evicted too, and made again. Parked processes now go by the quick bound, and templates get an eighth more room while functions take turns.
- Raising the line to 7/8 for everything gave 86 and 123. It was not kept, since a lone function needs its lead over the watchdog.
- Bundles that the most runs need went first. So a transform that had found no place in a hot bundle's task did that bundle last. Scans with transforms now go by cost.

## Result

The seven vectorised functions at once, on 8 slots, after a warm-up. These are test builds, whose own code is slower than a release's. Rows were not compared here, only in the tests.

| Bundles | | Wall s | CPU s | Of that, Python in the kernel | MiB read |
|---|---|--:|--:|--:|--:|
| 48 of 335,000 logs | Each reads alone | 14.5 | 107 | 2.5 | 4,230 |
| | Shared | 16.9 | 114 | 10.4 | 1,696 |
| | Shared, in slots of 625 MiB | 16.0 | 107 | 7.6 | 1,554 |
| | Shared, in slots of 1 GiB | 14.8 | 96 | 2.2 | 1,446 |
| 200 of 5,000 logs | Each reads alone | 3.4 | 22.5 | 1.4 | 461 |
| | Shared | 3.7 | 21.5 | 1.5 | 131 |

**So sharing reads 60 to 70% less, and is no faster where the CPU is the limit.** In a default slot the backlog leaves no room for parked processes, so most turns begin with a fork,
which costs what the scan saved. Its long tasks also leave more slots idle at the end. It was kept, since the store is what limits a large cluster, but [not for every bundle](#when-sharing-loses).

## The runner

CPU ms a bundle outside the function, with the process's side alone.

| Function | Before | After | By |
|---|--:|--:|---|
| A row loop | 190 | 73 | A table is not passed through Arrow's C interface, and a schema is checked once |
| Polars, transfers | 46 | 30 | numpy sums the lengths of views |
| pandas, prices | 30 | 21 | An index without a name is not converted |

`pa.array` also skips its checks for a list of plain text, bytes or integers. A function that keeps its last batch, as DuckDB's `register` does, got the next by socket: 3 ms a bundle. Shared memory now holds up to three.

## When sharing loses

In a release build, the seven on 48 large bundles took 111 CPU seconds shared, and 85 alone. The load was 130 to 200, and builds took turns on 8 cores. There were two causes.

1. **Walks of page tables took 8 s.** The slot's own code cannot take it past its line, but that was subtracted only after the walk. So within 35 MiB below the line, every look walked.
2. **A fork for every turn: 396, against 50.** A fork and its load take 24 ms, and with its exit and first call about 45. A function's part of the read that it saves is 22.

A slot evicts at 369 MiB, or at 433 while functions take turns. With a backlog it holds 226 itself, and its three templates 150. The seven parked would take 130 more.

| Change | Logs in a bundle | Before | After | Kept |
|---|--:|--:|--:|---|
| No walk for the slot's code | 335,000 | 14.7 s of the slots in the kernel | 9.6 | Yes |
| Parked processes get the 433 too, timed with a rarer unmapping of code that was not kept | 60,000 | 346 forks, 46.8 CPU s | 146, 39.1 | Yes |
| Both, for the twelve with `SOURCE` on 16 bundles | 335,000 | 5.4 s of the slots in the kernel | 3.0 | Yes |
| Besides, no fetching ahead, and freed pages returned before the turns | 335,000 | 396 forks | 359 | No |
| Besides, half the backlog | 335,000 | 396 forks | 474, in twice the turns | No |
| No fetching ahead for the twelve with `SOURCE` | 335,000 | 472 forks | 496 | No |

So no diet makes the room on a large bundle. With the first two changes, and on the largest bundles also without fetching ahead, the seven's CPU seconds were:

| Bundles | Shared | Alone |
|---|--:|--:|
| 200 of 0.3 MB | 18.4 | 20.2 |
| 96 of 3.5 MB | 39.1 | 43.4 |
| 64 of 9 MB | 63.4 | 54.3 |
| 48 of 20 MB | 106 | 94 |

**So `transform`s now read a bundle of over 6 MB alone, if most of their scan's runs are stateless ones, unless the store is slow.** One that keeps state forks for each bundle anyway, and
beside much SQL a parked process has little room anyway. The seven then took 16.0 and 13.8 s, against 18.5 and 19.0 before and the pool's 12.9, with equal rows. They read 4.5 GB and not 1.8.
All twelve on 16 bundles took 19.3 and 17.8 s, against 21.3 and 17.4: no gain that shows.

The scheduler does not know a slot's size, so slots of 1 GiB forgo the tenth that sharing saved them. The twelve with `SOURCE` fork for nearly every turn too, but still gain: 86 CPU s against 97.

On a store of 30 MB/s, the first build of that rule still shared only 2 to 6 tasks, and read 1.3 GB for 16 bundles. A run's cost includes its waits for the store, so by estimate they all counted as too costly to share.
That rule now lapses on a slow store too. This is tested with model workers, and was not timed on a cluster.

**Wrong guess:** that the walks were most of it. Without them, sharing still took a fifth more.

## Where the time goes

Shares of all samples on the measured cores, for 48 bundles of 20 MB. The runner's conversions are inside Python's share, and are in [its table](#the-runner).

| Part | Polars, ticks | pyarrow, transfers | DuckDB, one connection | The seven, each reading alone | Twelve with `SOURCE` |
|---|--:|--:|--:|--:|--:|
| Python, outside the kernel | 42 | 30 | 63 | 59 | 39 |
| Python in the kernel: forks and page faults | 4 | 2 | 3 | 2 | 12 |
| The slot: decoding, SQL, digest and writer | 31 | 44 | 20 | 24 | 21 |
| The slot's copies, as into shared memory | 6 | 9 | 5 | 5 | 5 |
| The slot in the kernel: its watcher, pages and scratch | 5 | 3 | 3 | 3 | 13 |
| Fetching and uploading | 4 | 9 | 3 | 3 | 3 |
| The watchdog, the scheduler and the catalog | 8 | 3 | 3 | 4 | 8 |

| Wall ms | Polars, ticks | pandas, prices | A row loop |
|---|--:|--:|--:|
| The command, until the check begins | 21 | 23 | 21 |
| The check, of 36, 21 and 12 calls | 118 | 248 | 145 |
| Until a slot has its first rows and a process | 79 | 55 | 68 |
| Until that slot has no more to do | 652 | 2,254 | 6,921 |
| Until the last slot has none | 48 | 68 | 197 |
| The commit and its answer | 31 | 29 | 27 |

On a large bundle, Python is 87% of a row loop's CPU time. On one of 4,000 logs, its 643 calls take 3 to 14 times as long as the pool's one, in plain Python. Our checks of conversions and the runner add 33 to 100% to that.

## The aims

The pool's wall time over ours, for `bench/python` and `bench/python_source`, which have been profiled. Each is one or two runs on a busy machine, after a warm-up. For the small bundles, other work shared the cores, except for the loop.

| Work | Aim | 16 bundles of 20 MB | 200 of 0.3 MB |
|---|--:|--:|--:|
| Vectorised and alone, the median of eight | 1 | 0.75 | 0.53 |
| The worst of those | 0.5 | 0.14 | 0.30 |
| Twelve at once | 1.5 | 0.83 | Not timed. The seven have 0.46 |
| Twelve with `SOURCE` | 2.5 | 2.9 | 1.24 |
| A row loop | 0.95 | 0.57, 0.94, 0.95, 0.96 | 0.13, for one |

## What stands in the way

The function's fixed cost for each call, which only its author can cut, by `BATCH_ROWS`. Then about 0.3 s for each run, half of it the check. That is a third of a run of one second and nothing of a long one.
Of the rest, no part but decoding and writing is a tenth of a lone function's CPU time.

In a shared scan, memory: a backlog of views into the pages, at about half the size, or crews that keep to their slots, would let processes stay parked.
`transform_bundle` without a `SOURCE` still reads alone.

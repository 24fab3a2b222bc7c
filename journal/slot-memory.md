# Memory in a slot

A slot has 512 MiB of resident memory, and its parent kills it past that. cgroups cannot be counted
on, so every stage keeps to a share (`crates/engine/src/budget.rs`). All stages are pulled, so a
store that takes nothing suspends the function.

## Peaks

`cargo bench -p rebundle-engine -- memory` reads the slot process's high-water mark. One run each at
8b01977 (the slowed store at 4ef50e6). A hot bundle is 6 million logs, 340 MB.

| Case | Rows out | Peak MiB |
|---|---|---|
| Transfers, hot bundle | 2.7M | 161 |
| The same file 13 times: 4.4 GB in one task | 35M | 179 |
| Hot bundle, store taking 1 MB/s | 2.7M | 176 |
| Hot bundle in one row group | 2.7M | 195 |
| Twelve decoders on one scan | 10.8M | 325 |
| Hot self-join by block, sorted / shuffled | 6M | 220 / 169 |
| Hot self-join across blocks | 6M | 294 |
| Hot sort; hot window by transaction | 6M | 262; 265 |
| Self-join on one key | 25M | 129 |
| Incompressible rows, unnested from 1,000 rows | 10M | 135 |
| The same from one row's constant `range(10000000)` | 10M | 443 |

Thirteen times the input cost 11% more here. In an earlier run, at 6258b03, the two peaks were 195
and 194 MiB, so single peaks vary by more than that.

## Joins

Hash joins are quick but cannot spill. A call tries them first. If it runs out of memory, the task
drops its open file and starts again from its last result, with sort-merge joins and batches of 512
rows. Block-local functions rarely get there, as they take few blocks at a time.

## Wrong guesses

- **That DataFusion's spilling would just work.** Its setting for sort-merge joins does nothing with
  one partition, so a rule of ours swaps them in. Then, in its greedy pool, the first side's merge
  held 29.5 of 32 MB and the second side's sort could not start. `EvenPool` caps each operator at an
  even share (b5a4605).
- **That its pool sees what its operators hold.** The window operator kept its whole input
  uncounted: 1,637 MiB for a window by address. Ours holds one partition and counts it (d266197).
  That query now fails with a hint, since one address's partition alone outgrows the share.
- **That `unnest` streams.** It does between rows, but builds one row's output whole: 707 MiB for 10
  million items beside two hash columns. Cutting long lists first gave 187 MiB (5240a38).
- **That glibc's thresholds would help,** as they had in the experiments before the design. The binary
  uses mimalloc, and they gained nothing (removed in 4ef50e6). Making mimalloc return memory at once
  saved 45 to 65 MiB, and took 1.6 times the CPU on the dozen and twice on transfers. Its defaults
  stay.

## A hundred models on one scan

In `bench/run day` (16 bundles of 250,000 logs, 11 million prices, four slots), slots were killed for memory. By sampling, a slot's live heap was
287 MB, of which open outputs took 105. With freed pages it was 385, and the code that had planned the queries mapped 125 more.

So a slot now unmaps its idle code above three quarters of its limit, and returns freed pages at once above five sixths. A crowd's plans count
against what it fetches ahead. Before and after, with the [other changes](runs-of-keys.md) of that time, on a busy machine:

| | Slots killed in two runs | CPU s | GB read |
|---|--:|--:|--:|
| Before | 6 or 7 | 78, and once 43 | 18 to 21, and once 2.7 |
| After | 1 | 38 | 1.9 |

The Polars pool took 124 CPU s. Peaks are still 490 to 505 MB, so the margin is thin. A killed slot's work is done again.

## Twelve models on a hot bundle

[At full size](where-the-time-goes.md#the-first-run-on-800-slots), nearly every hot bundle got its slot killed. One slot shows the same on the stand-in, with the same twelve models, 15 ms a request and capped connections.
The bundles are from `bench/shard.py generate --set mixed --seed 5 --hot 1`. Each row is one run on a busy machine, sampled every 20 ms. Sizes are in MiB.

| Build | Bundles | MB/s a connection | Most data | Code | Peak |
|---|---|--:|--:|--:|--:|
| Before a0cee916 | One of 3M logs | 4 | over 361 | 106 | killed at 4 s |
| With it | The same | no cap; 20; 8; 3 | 367; 374; 410; 415 | 48 | 418; 435; 461; 461 |
| With it | One of 8M logs | 4 | 380 | 47 | 431 |
| With it | That, two of 3M and five ordinary ones | 10, twice | 453; 452 | 50 | killed at 30 s; 501 |
| No fetching beside it, test build | The same eight | 10; 4 | 420; 403 | 75 | 495; 472 |

There were two causes.

1. **Code.** Planning twelve queries maps 105 MiB, and the budget has 96 for code, plans, connections and the allocator together. With little output that went unnoticed, as the pool was not full.
   Unmapping idle code, which was added for the hundred models above, gains 58 MiB and is enough for a bundle alone.
2. **The next task.** It is charged at most 52 MiB while it waits, but may fetch 85, over connections of its own. An ordinary running task makes room by using up its input. A hot one holds 85 MiB of input to its end, beside full writers.
   So a shared task with more input than it can hold now keeps its credit while it runs, and nothing is fetched beside it. That gains 32 MiB or more. It costs the next task's first round trips, after a task of seconds.

The test build has 25 MiB more code, so a release build should peak near 470. That was not measured.

**Not chosen:** to give no waiting task its extra fetch. Ordinary bundles need it to hide the store's latency.

**Wrong guess:** that the size of the bundle mattered. The one of 8 million logs peaked lower than the one of 3 million.

## What a crowded slot held

a664e414 still lost slots in most runs of `bench/run day` (16 bundles of 200,000 logs, one ten times that, 11 million prices). A sampling allocator gave the heap at its peak, in MiB:

| Resident | Code | Live heap | Of that: output | Fetched input | A step's rows | Prices and tokens | Plans |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 496 | 90 | 288 | about 120 | 36 | 34 | 31 | about 15 |
| 494 | 123 | 250 | about 80 | 38 | 24 | 37 | about 15 |

So about 120 MiB was neither code nor live. The slot looked at its size four times a second, and a function fills that much in 30 ms. mimalloc waits four times its purge delay, and returns only whole
huge pages. And shed code comes back as 90 MiB, since the kernel maps the 203 MiB of it in large pieces. Nothing told the writers of any of this.

A thread now looks as often as the watchdog does. Above 84% of the limit it returns freed pages in pieces of 64 KiB. Above 86% the pool lends nothing, writers wait for their uploads, and those of a shared task keep half as much.
Each row is the same day on eight slots, on a busy machine, sampled every 20 ms. The two in the middle ran from a RAM disk, where code maps 20 MiB less.

| | Runs | Highest peak of each, MiB | Slots killed |
|---|--:|--:|--:|
| a664e414 | 7 | 495 to 511 | In five runs |
| Looking often, and returning whole huge pages | 4 | 491 to 510 | Not counted |
| Returning small pieces | 4 | 455 to 493 | Not counted |
| **And the writers give way** | 14 | 441 to 451 | None |

The hundred took 48.7 CPU s, against 54.7 with the kills. Its output is 8.9% larger than the pool's.

**Wrong guesses:** that the plans were large, and that huge pages were the cause. Without those, data still reached 404 MiB.

**Not chosen:** to stop counting the program, which all slots share. That would raise the limit by another name.

## What cannot spill

Queries on 8 million rows in one bundle, in a default slot, before and after:

| Shape | Before | After |
|---|---|---|
| A distinct count or sum of decimals, beside another | Killed | Done, at 305 MiB. It sorts, as text and integers did |
| A running distinct count; a partition's median | Killed | Fails, and names what it keeps |
| Distinct doubles, five distinct counts, a group's list, a frame to the partition's end | Fails, with its cause | The same |
| A frame of millions of rows, by ties or by `lead` | Unfinished after 100 s, at up to 509 MiB | Unfinished after 100 s. A frame is refused at 156 MiB |

A long frame is copied for each batch, so its time is quadratic.

**The first caps were too tight.** Distinct values and a median's list could take 104 MiB, a third of what is spare. A trial by hand showed that this refused what had always worked:
a running distinct count of a million hashes or 1.5 million addresses, and the median of 10 million integers. Their sizes count spare room. A set may now take all 312 MiB, and a list half.
So the median of 8 million decimals above can get its slot killed again. A `lead` of 1.3 million hashes, which fitted before, is still refused; at 1.6 million it never fitted.

The caps have since given way to [asking for room](asking-for-room.md).

## Still open

With its pool of 236 MiB full, that shared task has 410 MiB of data. The rest was not traced. It includes decoded pages, a step's rows, plans, freed pages, and the buffers of 73 sockets.
A store with several addresses may keep more connections open, and that was not tried. The margin is about 40 MiB.

A constant list is built while planning, and copied. That is the 443 MiB above, and one a little
longer would get its slot killed. `FROM logs, generate_series(...)` streams, in 132 MiB.

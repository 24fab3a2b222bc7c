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
  saved 45 to 65 MiB, and took 1.6 times the CPU on the dozen and twice on transfers.

## Keeping freed pages

The kernel's clearing of fresh pages was a tenth of the dozen's profile on a VM. No one buffer was at
fault. mimalloc gives back all free pages four seconds after the first was freed, and looks only while it
is used. So an idle slot kept its memory, gave it back as the next run began, and faulted it in again.

The dozen on 60 bundles and six slots, medians of four alternating runs, set by mimalloc's variables:

| | Workers' CPU s | Of it, kernel | Peak MiB |
|---|--:|--:|--:|
| As it was | 12.9 | 1.55 | 273 |
| **Never giving pages back** | 11.9 | 1.03 | 290 |
| That, in arenas of 1 GiB | 12.3 | 1.16 | 306 |
| That, without huge pages | 13.5 | 1.10 | 328 |

As built (a90a979, `engine/src/slot/heap.rs`), pages are kept for a minute, and only while the slot runs
nothing but row-wise SQL and has room. Kernel time fell from 1.23 to 0.87 s, but the whole only from
10.5 to 10.4 s, within the noise. An idle slot now shrinks: from 322 to 138 MiB after a minute. On
bundles of 100 MB the dozen peaked at 483 MiB, against 463 and 472 before, so a slot that is nearly full
now gives pages back four times a second (221b3a0). It then peaked at 476.

## Still open

A constant list is built while planning, and copied. That is the 443 MiB above, and one a little
longer would get its slot killed. `FROM logs, generate_series(...)` streams, in 132 MiB.

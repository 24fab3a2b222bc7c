# The time outside tasks

A dozen decoders took 2.3 s, of which slots held tasks for 1.4. Every event and action of the scheduler was logged for a few dozens
of 12 bundles on 8 slots, under the standard faults. **The machine's load was 40 to 90 on 32 cores, so only counts and virtual times are exact.**

| Milliseconds from the first command | Decoders | Mixed, a rerun |
|---|--:|--:|
| The first describe leaves | 26 | 37 |
| The first run is open | 64 | 439 |
| All twelve share a task | 371 | 620 |
| The last task ends | 1,053 | 2,365 |
| The last run ends | 1,094 | 2,423 |
| The last command exits, once its table's Iceberg metadata is written | 1,606 | 2,533 |

The last step took 63 and 118 ms in two other dozens. So the largest steady gap was the start.

## Opening a burst

The first run to be checked was opened alone. Each later request then left 90 ms after the answer before, whether or not any other
submit was still to come. A late submit needed two such rounds, and the extra requests used up the catalog's slack of six.

Now an open waits only while another submit is being checked, or the burst seems to go on, and for those 90 ms at most.
In virtual time, with checks of 15 ms:

| Submitted over, ms | 0 | 30 | 100 | 200 | 450 |
|---|--:|--:|--:|--:|--:|
| All accepted, before | 172 | 172 | 276 | 388 | 600 |
| After | 92 | 142 | 193 | 306 | 557 |

Three other rules each failed a test, and were not committed.

| Rule | Result |
|---|---|
| Gather in any burst | A script's second submit, which overlaps none, took 156 ms |
| Describes gather from the first | Twelve in a row, as of dry runs, took a second |
| Describes never gather | A dozen over 450 ms used up the slack, and took 740 ms |

Describing over HTTP would save more, but only because the standard faults do not count those requests. It was not done.

## Freed pages

Clearing pages took 2% of one profile and 10% of another. mimalloc returns a page a second after it is freed, but only when it next
allocates. So a slot gave its pages back just as a run began, and again between large bundles. A slot that runs only SQL now keeps
them for a minute, while it is under half of its limit. The mixed dozen on three slots, in four alternating pairs:

| | Page faults | CPU s | A slot's peak, MiB |
|---|---|---|--:|
| Before | 7,917, 15,497, 18,975, 11,529 | 8.4, 9.2, 7.0, 7.6 | 300 |
| After | 785, 261, 103, 134 | 8.6, 7.9, 7.4, 7.1 | 301 |

The change in CPU time is within the noise, as it was when [first tried](steps.md#what-gained-nothing). The count of faults decided.

## On the held-out sets

Release builds took turns on a machine that ran nothing else, with seed 7411 and 48 bundles. The second has both changes, and also
faster kernels, so this does not show their own gains.

| Work | Commit | Wall s | CPU s | Times the source read | Times as fast as the pool |
|---|---|---|---|---|---|
| Mixed, binary | 1d8bb01c | 4.03, 3.51, 4.54 | 29.3, 25.5, 33.5 | 1.13, 1.05, 0.99 | 1.55, 1.70, 1.67 |
| Mixed, hex | 1d8bb01c | 5.82, 5.79, 6.99 | 40.3, 40.4, 49.2 | 1.23, 1.24, 1.38 | 1.82, 1.83, 1.72 |
| Decoders | 1d8bb01c | 2.31, 2.03, 2.13 | 16.0, 14.9, 15.4 | 1.34, 1.24, 1.16 | 2.43, 2.42, 2.41 |

[The manual](../docs/performance.md#every-run) has those of the second, 58b8ee11. At the median, its CPU time is 22, 13 and 14% less.
Its wall time is 14 and 18% less on the mixed dozen, and **the same on the decoders**, which kept 5.6 to 6.8 cores busy, down from
about 7.2. The cause was not found. The new rule for opens is a suspect.

## What is left

| What | Size |
|---|---|
| Each piece of a split fetches its whole row group | With 12 bundles on 8 slots, a dozen read 1.1 to 2.1 times its source, staggered or not |
| The scheduler, catalog and worker | A tenth of the CPU time, of which a third is the kernel's. No function stands out |
| The slots' transfers | An eighth, of which half is the kernel's |
| The submit plans twice, and each slot once more | 46 ms from describe to record for one run, under load |
| A join to 100,000 tokens | It adds 35 to 145% to a decoder's CPU time on 1.5 million rows, 60% at the median. That is spread over building the index in three processes, first searches, probing and writing two more columns |
| An as-of join to 40 million prices | 12 CPU seconds on two new slots, of which 43% was clearing pages |

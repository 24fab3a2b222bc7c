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

[Older figures](older-figures.md#while-060-was-built) has those of the second, 58b8ee11. At the median, its CPU time is 22, 13 and 14% less.
Its wall time is 14 and 18% less on the mixed dozen, and **the same on the decoders**, which kept 5.6 to 6.8 cores busy, down from
about 7.2. The next section has the likely cause.

## Calls that trickle

The standard catalog has a slack of six requests, and then takes one every 171 ms. A log of the varied dozen on 48 bundles showed where
the slack went. The twelve describes took four or five requests. The last task's jobs were sealed one by one, and each small run hurried its own
commit: four requests in 35 ms, of which the last waited 87 ms. The load was about 270, so only the counts are exact.

The model had hidden both. Its store took 12 ms, in which calls gathered by themselves, and a task's results came together. **A quicker store
makes it worse.** So these are virtual times with a store of 2 ms and 2 ms between results, for 48 bundles on 8 slots under the standard faults.
They are means of 40 seeds, in milliseconds. The steps were switched off in a draft that was not committed.

| Submitted over 30 ms | All accepted | Last result to done | Done | Requests | Done, if submitted over 200 ms |
|---|--:|--:|--:|--:|--:|
| Before | 377 | 253 | 2,246 | 19.3 | 2,121 |
| A: a burst's describes gather for 15 ms after each answer | 98 | 138 | 2,009 | 15.8 | 2,122 |
| B: a small run does not hurry while its sharers are ending | 377 | 173 | 2,166 | 17.5 | 2,112 |
| A and B | 98 | 136 | 2,007 | 12.6 | 2,113 |
| **A, B and C** | 98 | 42 | 1,912 | 12.6 | 2,029 |

C is about a lost reply. Commits gather behind it for 1.2 s. That wait was cut short at a run's end only if they fitted the quota, and a short run's quota
is still small. Now they need only fit a full request, once the quota has begun to grow. Without that condition, a limit on swaps that appeared
between runs left jobs unresolved for over 15 s.

| Also tried, on 10 seeds, and not committed | Result |
|---|---|
| Describes gather for 20 ms | No better, and twelve describes in a row put off their opens enough to fail a test |
| A rerun's releases gather for 500 ms | 13 requests in place of 19, and 31 ms slower |
| The costliest bundles go first as soon as a burst ends, not 200 ms later | The last result came within 10 ms of the same time |

With A at 20 ms and B, a rerun took 1,972 ms and a first run 1,943.

## A join alone

Only a shared task had memory to hold row groups whole, so a lone join read them in the smallest windows. It now fetches with the share of the writers that it does
not have. `token_transfers` on 16 bundles made 1,248 requests before, and 568 after, in rounds that read 0.80 and 0.82 times their sources.
Any change in CPU time was within the noise.

## What is left

| What | Size |
|---|---|
| Each piece of a split fetches its whole row group | With 12 bundles on 8 slots, a dozen read 1.1 to 2.1 times its source, staggered or not |
| The scheduler, catalog and worker | A tenth of the CPU time, of which a third is the kernel's. No function stands out |
| The slots' transfers | An eighth, of which half is the kernel's |
| The submit plans twice, and each slot once more | 46 ms from describe to record for one run, under load. The mixed dozen's checks take 0.33 CPU seconds, three at a time, with a flat profile |
| A join to 100,000 tokens | It adds 35 to 145% to a decoder's CPU time on 1.5 million rows, 60% at the median. That is spread over building the index in three processes, first searches, probing and writing two more columns |
| An as-of join to 40 million prices | 12 CPU seconds on two new slots, of which 43% was clearing pages |

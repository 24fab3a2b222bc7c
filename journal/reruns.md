# What a rerun costs for each bundle

Twelve reruns settled 1,332 to 1,616 bundles a second, against an aim of 2,600, and [nothing had been profiled](large-tables.md#against-050).

The figures here are single runs of 30 s, with 64 slots, the store 25 ms away and the standard faults. **The machine's 32 cores had a load of
25 to 90 from other work**, so counts and CPU times say something, and rates little. [Scale](figures-of-0.6.0.md#twelve-reruns-at-once) has the timed runs.

## Roofline

| Limit | Bundles a second |
|---|--:|
| 350 requests a minute, of 500 jobs | 2,917 |
| Less an ask for each of the 4% of replies that are lost or late | 2,800 |
| Less the other user's describe, open and close, every 8 s | 2,610 |
| Less the start. No commit leaves until a tenth of the rows are made, which is about 12 s of 200 | About 2,450 |

So **2,600 leaves no time for a rerun's start** while control calls take requests of their own. They could ride in requests of commits, but would
then be lost and delayed as those are, and a small run would miss its 5 s instead. That was not built.

A small bundle needs one GET of its source, shared by the runs. It then needs one PUT and one HEAD, or if it is unchanged, one GET of the
kept file. `a_small_bundle_costs_the_store_three_or_four_requests` holds that.

## Timed runs

One run each, on machines that ran nothing else. Neither took turns with an older build, and no row was wrong.

| Build | Bundles in a table | Bundles a second | Slowest submit, s | Other user: median, worst s | Catalog: CPU s, peak MiB |
|---|---|--:|--:|--:|--:|
| ccd92b01 | 14,000, for 40 s | 2,408 | 1.6 | 4.0, 5.5 | 52, 514 |
| 6c214883 | 42,000, to the end | 2,491 | 1.3 | 4.0, 4.8 | 270, 1,070 |

The second is above the roofline's last row, since its first commits left within 8.5 s, and not 12. So that row is an estimate, and the
limit that we can defend is the 2,610 before it.

## What the profile showed

| CPU ms for each committed bundle | Before, 14,000 bundles | After changes 1 to 6, 10,000 | After 7 and 8 |
|---|--:|--:|--:|
| Workers and their inspections | 2.16 | 0.52 | 0.56 |
| Catalog | 0.78 | 0.61 | 0.48 |
| Scheduler | 0.23 | 0.22 | 0.22 |
| Slots | 1.22 | 1.21 | 1.36 |
| Store | 1.84 | 1.51 | 1.27 |

Kept inspection processes that were still alive at the end are not counted, so the first row's later figures are too low.

We had suspected the catalog's CPU. But its loop was busy for a quarter of the time, while 15,000 sealed jobs waited and it got 3 requests a second.
Each request started twelve processes to read a few dozen kept files, and spent 95% of the workers' samples clearing huge pages for them.
The slow answers then narrowed the window of requests to two.

## Changes

They were measured in two groups. The last column is the one figure that only that change could have moved, where there is one.

| | Change | Its own gain |
|--:|---|---|
| 1 | A worker keeps the processes that check a run's files, with their connections | Inspections had cost 1.53 ms a bundle |
| 2 | A kept file that was read whole needs no HEAD | One request of three for an unchanged bundle |
| 3 | A late answer narrows the window by one, and not to two | Not measured by itself |
| 4 | A request is answered 500 ms after its last look has ended, once some job is ready | A slow file holds the others 0.5 s, and not 5 |
| 5 | Scans of the state fill its cache, and a burst of opens is read ahead at once | Slowest submit from 4.4 s to 1.3 |
| 6 | After a takeover, a new run does not wait for the earlier scheduler's workers | The first 20 bundles from 5.5 s to between 1.6 and 2.2 |
| 7 | Small costs are rounded, so that light bundles go in block order and share summaries | Summaries were 3% of the catalog's samples, and are under 2% |
| 8 | The catalog keeps at hand what it has just written | Not measured by itself |
| 9 | Inspections, and commands that only send requests, have no huge pages | A `verify` of one bundle from 17 to 75 ms of CPU to 15. None was seen for a command |

At first 7 rounded every cost (4c6d9a25). A costly straggler in the model of the scheduler was then cut into 17 attempts, where 12 are allowed.

For 4, the catalog could have sent a second reply for the slow jobs, which spares their second call. But the scheduler would need a third
state for a job, between awaited and unresolved. A slow job is answered `open` instead, and its look goes on.

## Using the catalog's allowance

These are in virtual time, on three seeds (`cargo bench -p rebundle-scheduler-core -- tail pacing`). None has been timed on real processes.

| Change | Scene | Before | After |
|---|---|---|---|
| Light bundles go early while the catalog has room | The dozen over skewed bundles on 200 slots, s | 18.7, 18.5, 19.0 | 16.4, 15.1, 15.6 |
| | Of which after the last result, s | 6.4, 6.3, 6.4 | 4.0, 2.7, 3.2 |
| Asks wait 4 s, and closes 15, while full requests do | The dozen beside small runs, settled a second once under way | 2,530, 2,573, 2,626 | 2,654, 2,684, 2,731 |
| | Its cost: the longest that a bundle was unresolved, s | 3.7, 3.4, 3.5 | 6.9, 5.6, 5.7 |
| A bundle gets over 32 readers only while more gain | A bundle of 20 GB on 400 slots, whose file serves 20: attempts; s | 832; 10.4 | 186; 10.3 |
| | Its cost, if the file serves any number, s | 0.9 | 1.8 |

Asks and closes were not measured apart. By count, each spares 2% of the requests. The wait for a reply helps only with those that are late by about 5 s or less,
as the standard faults' are. Light means that all slots together would outrun the catalog on such bundles, which is Johnson's rule for two machines in a row.
Spreading all sizes evenly was not built: it would end every run on large bundles, also where the catalog is no limit.

## A window on transfers did not help

To spare small runs the store's queue, each slot kept between 2 and 32 transfers in flight each way, by how late they were (1be127fa, since removed).
This is `bench/load own-small-run --workers 1 --bundles 80 --mean-rows 100000 --store '--store-total 15'`, both builds at once, at a load of 250.

| Seed | Small run alone, s | Beside the dozen: without; with | The dozen: without; with |
|---|--:|--:|--:|
| 4402 | 14 | 32.7; 33.3 | 120; 117 |
| 4403 | 11 | 35.3; 37.4 | 123; 121 |
| 4401, with 60 bundles twice as large, at 25 MB/s | 23 | 79.0; 70.7 | 136; 125 |

Here a small run waits for its share of the bytes, and a window narrows its transfers like the others'. To be quick it needs priority, so large runs would have to
pause for it. Four slots may also be too few to show a deep queue.

## An append

With 28,000 files in the source, it took about 1.4 CPU s in the cluster and 0.5 in the command. Most went on encoding and decoding the list, which
the check sent twice and got back once, and on patterns for names. The check now gets the list once, with what differs. Lists are compared only
between their shared ends, and the commonest name is parsed without a pattern. That has not been timed.

## On 420,000 bundles

One bundle in ten has a file, and the source has 420. There were 8 slots, a near store, no faults and a load of about 100.

| | Seconds | Aim |
|---|--:|--:|
| `table` | 0.06 to 0.10 | 1 |
| A query of one bundle, which now lists only that bundle's files | 0.08 to 0.09 | 1 |
| An append. A source with a file for each bundle was not tried | 0.4 | 1 |
| A rerun's first commit; with `--allow-shrink` | **32**; 3.6 | 5 |
| Until commits go on, when the scheduler is killed; the catalog | 6.6; 2.9 | 10 |

The 32 s were the shrink guard's: the slots had first to make a tenth of the table's rows. It now takes [a spot check](shrink-guard.md#a-large-run).

## A hundred runs

One run of `busy-day --bundles 20000 --limit 70s`, before the state was compressed. All its processes shared 6 cores of a machine with a load of 89,
so the rate says little. It reached no rerun, and one bundle in ten had a file.

| Bundles a second | Catalog's loop busy | CPU µs for each: catalog; scheduler; store | Peak MiB: catalog; scheduler |
|--:|--:|--:|--:|
| 6,081 | 70% | 162; 88; 54 | 355; 268 |

At that cost, 10,000 a second take 1.6 cores of the catalog and 0.9 of the scheduler.

## What is left

- Two fifths of the catalog's CPU are SlateDB's point reads, three or four for each commit.
- A durable write is three requests in a row: the log, the look for a successor, and the mark.
- An append still checks its whole listing.

## The full size again

One run at 5ad26473 (seed 880417) settled 2,417 bundles a second, against 2,491 at 6c214883 (seed 771203). The other user's worst run took 5.7 s, against 4.8.
So the 4% that waiting asks and closes gained in virtual time did not show on real processes. The two were not alternated.

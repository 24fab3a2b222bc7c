# A distant store

The benchmark's store had no latency. Behind a proxy with S3's latency and tail, the dozen used 50 to
59% of its CPUs. A trace showed a slot's one thread asleep on single requests: 12% of its time on
creating uploads, 12% on a task's last files, and with the tail 16% on parts and 9% on reads. The
stand-in now plays such a store itself (`up --store-late`, `bench/run --store`).

## What each change gave

First by switches in an experiment on aba2809, as steady CPU use:

| Change alone | Work and store | Before | After |
|---|---|--:|--:|
| Hedging | The dozen; B. 30 ms and the tail | 58%; 33% | 80%; 83% |
| The next task starts while uploads drain | The dozen, 100 ms | 70% | 80% |
| Uploads are created and sent in the background | The same | 70% | 80% |
| Four times the read-ahead | B, 100 ms | 59% | 84% |
| The same | The dozen, 100 ms | 70% | Slots ran out of memory |

Then as built: 48 bundles of 109 MB on 4 slots, one run each, before at 6c7670d. The build was only
partly optimised, and **the machine's load was 90 to 290 on 32 cores**, so there are no wall times.
"Asleep" is the share of the steady time in which a computing thread neither ran nor waited for a core.
Load shrinks it, since it slows computing and not the store.

| | Before | After |
|---|--:|--:|
| Asleep: the dozen, 100 ms and the tail | 19% | 1%, 5% |
| Asleep: A; B. 30 ms and the tail | 13%; 44% | 3%, 9%; 0%, 9%, 12% |
| Asleep: B with hedging off; with borrowing off | | 22%; 3% |
| Virtual time of a scan at 100 ms, without and with borrowing (`pool.rs`) | 2.8 s | 0.8 s |
| Writes a bundle: A; B | 11.1; 2.3 | 3.4 to 4.7; 1.2 to 1.7 |
| Writes a bundle: the dozen | 55, 63 | 26.1, 26.2 near; 26.4, 29.0 at 100 ms |
| Peak MiB of a slot: the dozen; A; B. Of each, about 110 are the unoptimised binary | 414; 244; 243 | 460; 388; 323 |

The dozen's rows were checked in one run. Splits and checkpoints add files, and so writes: the
near runs had 51 and 52 for each table's 48 bundles. The thread for I/O took about 0.7 CPU s for each GB. Its profile is the kernel's
copies, wake-ups and fresh pages, then the CRC (6%) and our one copy of a body (4%). TLS is not measured.

## One pool

| Option | Verdict |
|---|---|
| A fixed share for each stage | Twelve writers may hold 208 MiB, so finished files had 42 MiB, and the next task waited |
| Fixed shares, and a spare to borrow | The shares of small writers lie idle. Not built |
| **Count what is held** | Chosen. A writer waits only while uploads are out, which end by themselves |

Output is handed to a file's sending task in batches of at least 5 MiB. So whatever that task holds it
can send when memory is short, and no writer waits for another. A file of up to 24 MiB is one PUT, and
parts are 16 MiB or more. They differ in size, which S3 and MinIO allow and R2 does not.

Depth hides latency, but on a slow line it only takes memory, and ties work to the slow machine. So the
pool notes how transfers go. When they are slow, nothing is borrowed, parts are small, and a task keeps
its place in the slot until its files are stored. A near store gets no extra read-ahead either.

`SpawnedReqwestConnector` would wake the computing thread for each frame, and leave checksums and
copies there. So whole reads, uploads and the scan's planner move. One yield is left, for each batch
that is read: the slot's queue shares the computing thread, and must start the next task's reads.

## Late requests

A read is sent again at 2.5 times the third quartile of its kind, and no sooner
than 100 ms. Each request earns a twentieth of a copy, and a 5xx empties the budget. A body that is
silent for twice that long is resumed from where it stopped, however old the read is.

Not hedged early: a PUT of a whole object, since those are conditional, and the start of an upload, which
would leak one. They are sent again after 2 s, as [before](store-policy.md). They hold up no slot, but one can
delay a run's end by that much. Parts and completions were hedged when the figures above were taken. That
[lost files](lost-parts.md), so each is now sent once.

## Keys

| Key | Verdict |
|---|---|
| `tables/<shard>/<table>/data/…` | What S3 has split would serve new tables too. Built in 559ebad, and dropped: [ClickHouse reads no file outside a table's location](https://github.com/ClickHouse/ClickHouse/issues/84609) |
| **`tables/<table>/<shard>/data/…`** | Chosen. Tables spread by their IDs, and 16 shards serve every later run of a table |

A sweep of a run now takes 17 listings. No layout helps a bucket that S3 has not split yet, and none of
this ran on Amazon S3.

## Wrong guesses

- **That the pool could have two thirds of the usable memory.** The dozen peaked at 500 MiB. It has five ninths.
- **That reading ahead is free.** What is fetched for a task that is then split or taken back is thrown away.
  The scheduler took back 11 to 24 tasks of a lone run's 48, which then read 6 to 14% more than the
  source on a near store. With borrowing it was up to 21%.

## Why a lone run's tasks were taken back

A slot reports 0 ms as it starts a task, and again only 250 ms later. The scheduler took 0 ms to mean
"queued", as the tests' model of a worker had it, though no real worker reports a queued task. So the
run seemed short of a slot, and being small it had every queued task taken back at once. It also seemed
short between a task's last result and its end. In virtual time, 48 bundles of 30 MB on 4 slots, three seeds:

| | Taken back | Bytes over the source's |
|---|---|---|
| Before | 56, 56, 44 | 1.51, 1.51, 1.32 |
| Any progress means that the task has started | 0, 3, 0 | 1.00, 1.01, 1.00 |
| Nothing is pre-empted while one scan has every task | 0, 0, 0 | Under 1.01 |
| **Both**, since the second does nothing for a cluster with two scans | 0, 0, 0 | Under 1.01 |

On real processes, three lone runs of 48 bundles of 3.5 MB on 4 slots, at 100 ms, had 68 tasks taken
back before and none after. The first build was optimised and the second was not, and the machine was
loaded. The store's bytes were not counted there.

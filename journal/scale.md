# What real machines found

The results and hardware are with [the figures of 0.6.0](figures-of-0.6.0.md#on-real-machines). These things went wrong that no
run on one machine had shown. One scheduler and one catalog were enough: the catalog's loop was busy
for 41 s in the 299 s of the dozen, so nothing was sharded.

## A standby with a slow clock could not write

With clocks minutes apart, the run with failing machines took 600 s, and bundles stayed unresolved
for 423 s. All 24,000 were right. SlateDB stamps rows, tables and compactions with the wall clock,
and stops when a stamp is earlier than one that it holds. A successor with a slower clock took over,
failed after 10 s, restarted, and won the lease again, until its clock had caught up. The simulator
could not see this, since it replaces SlateDB.

| Option | |
|---|---|
| Carry the holder's time in the lease | Not built. A holder can go on writing after its last renewal |
| Use the store's time | Not built. It comes in whole seconds, and can step back too |
| **Start SlateDB's clock after the latest stamp in the state** | 289d684. The same faults then took 195 s, with 11 s unresolved |

That first run also lost three workers for a while, because their slow clocks refused a certificate
that was two minutes old, and it began with one worker more.

## The catalog looked up every file through one store node

The dozen committed 300 to 1,000 bundles a second, the backlog passed 30,000, and most slots idled.
The catalog's loop had been busy for 1.5 s in 90. Each commit needs a HEAD for each file, and they
all went to one MinIO node. Workers had been spread over the store, and the catalog forgotten.

No code changed: the S3 client picks among a name's addresses at random. With one name for all 82
nodes, the same backlog drained at 2,900 a second in place of 900, which is the catalog's limit.

While the store was saturated, lookups were slow, the scheduler took the late answers for pressure
and kept two requests in flight, and commits ran at 800 to 1,500 a second. See [pacing.md](pacing.md).

## Idle slots ground one bundle to dust

At the end of the dozen on 200 slots, one bundle kept nearly every slot busy for 20 s: 1,219 attempts, and
813 files in one table. On 400 slots five bundles did so for nearly a minute, all of ordinary size.
A piece smaller than a row group still fetches all of it and writes twelve files. So it is slow for
its size, looks worth splitting, and its halves are worse. With 8 or 24 slots there are too few idle
ones to feed this.

| Option | The dozen on 400 slots |
|---|---|
| No bound (289d684) | 97.0 s, 1,186 attempts at one bundle, 2,549 slot seconds redone |
| A bound on a bundle's tasks at one time | Written and dropped unmeasured: it slows the grinding but does not end it |
| **After 48 attempts, leave pieces under 8 MB whole for 10 s** | 43.7 s, 54 attempts at most, nothing redone |

The new scheduler had also forgotten which bundles it took for hot, which may have helped. The bound
limits the damage and does not remove the cause. A likely one is that a small piece's fixed cost is
learnt as its bundle's heat, which then predicts a long time for every piece. It was one of four:
see [splitting.md](splitting.md).

## At 100 MB a bundle, slots wait for the store

The plan was 200 and then 800 worker cores, over a store of 240. The machines' provider refused two
requests and met 60% of a third, which left 112 and 150. All of this is 3b34f05.

| The dozen over 208 GB | Time | Workers' CPU | A small run |
|---|---|---|---|
| A slot for each core | 133 s | 53% | 10.4 s |
| Two for each core | 105 s | 70% | 16.6 s |

The default stays at one, since two take twice the memory and make small runs wait. More reading ahead
or uploading behind in a slot might gain the same without that, and was not tried.

The grinding did not come back. On 112 slots the most files in a bundle were 62, for one of 4 GB, and
8 for an ordinary one. It had needed 200 dedicated slots to show, so this is weak evidence.

Two more runs are left out of the docs, because MinIO's drives filled: earlier tables were still there,
and deleted ones may not have been freed yet. One on 96 slots was meant as a closer baseline for the
failing machines. It had 99% of its bundles at 132 s, met the full drives, and ended at 171 s with the
right number of rows. One on 192 slots was abandoned unfinished after three minutes, with no bundle
failed at its last sample. Neither was checked against the oracle.

## Two active schedulers in one scrape

A scheduler that had been cut off for 20 s still showed `rebundle_active 1` just after healing. That is
no fault. Only the store can tell it of its successor, and it confirms with the store before every
answer, as `a_paused_scheduler_that_wakes_after_a_takeover_acknowledges_nothing` shows. The gauge could
fall after some seconds without a renewal, but then an outage of the store would read as "no node is
active" while one is. So it stays the node's own belief, and the operations page says so.

## On 800 slots, a few store machines set the end

At 5caeee6, from each machine's counters, sampled every second:

| | 680 slots | 800 slots |
|---|---|---|
| Workers' uploads from second 5 to 35; from 40 to 65 | 11 to 20 GB/s; under 1.6 | 12 to 18 GB/s; about 0.5 at most |
| Busy slots in that tail | All | 240 to 320 |
| Store CPU in the tail: the median machine, the busiest | 14%, 86% | 8%, 89% |
| Busiest pairs of store machines, each machine sending | Two pairs, 300 to 360 MB/s | One pair, 160 MB/s. One of the two had 30% of its CPU stolen |
| Commit backlog at second 40, and how fast it fell | 12,500, 250 a second | 18,900, 500 a second |

An object lives on one pair. So probably the idle slots split the last hot bundles, all pieces and
their backups read the same pair, and the catalog's lookups of files there wait behind them, each
holding up its whole request. No request was traced, and no remedy was tried. The candidates are a
bound on the readers of one file that falls when splitting gains nothing, and commits that do not wait
for their request's slowest lookup.

On 104 slots the tail is gone: aba2809 took 104 and 124 s on a cluster of the same shape, with a third
of that in the tail. There the store's CPU is steady at 64 to 71% and the workers' at 35 to 49%. What
keeps the rate at three quarters of curl's was not found. Our uploads carry a CRC that MinIO
verifies, and our requests are smaller.

Mistakes in the method, to avoid next time:

- `MINIO_API_REQUESTS_MAX` is divided among the nodes. 2,000 left 83 for each of 24 nodes, where
  workers logged two slowdowns in the first run and 64 streams a machine got 429s. On 184 nodes it stalled the
  generators, and was raised to 1,000 a node before anything was timed.
- Tables were deleted from the drives by hand between runs, and with them the source's list of files. A first run
  with failing machines failed at the scheduler's takeover, saying so. The source was imported again.
  The deletion also overlapped the first seconds of the slowest run on 104 slots.
- The large source was meant to have 7,700 bundles. A slip in the script made 3,100, so hot bundles
  weigh more in those runs than on 104 slots. While generators still overwrote files, `import` refused them.

## Replaced figures

From 289d684. The failing machines were first measured on 9 workers of 5 cores and MinIO on 6 machines
of 4, over 2,000 bundles (22 GB), with eleven of the dozen and the costly function. The run took
195.5 s, against 165.8 s without faults and 192.7 s explained. It redid 97 of 6,149 slot seconds, the
longest unresolved was 11.4 s, and all 24,000 bundles were right.

From the 42,000 small bundles, a mean of 100 MB was extrapolated to take 16 to 43 minutes on 328 cores.

### From builds before 0.6.0

Twelve reruns at once, at about 100 MB a bundle and ten bundles a slot. The seed was 10337 for the decoders on 800 slots, and 9241 for the mixed models.

| Aim | Result |
|---|---|
| 90% of the store's ceiling | Met by decoders on 104 slots, with 102%. **Missed** on 800, with 83%, and by the mixed models on 104, with 62% |
| Or 85% of linear scaling to 800 slots | **Missed**: 58%. The store's own ceiling scaled to 71% |
| The last 5% of bundles in under 10% of the time | Met by decoders, with 2% on 800 slots. **Missed** by the mixed models, with 18% |
| A small run under 5 s meanwhile | **Missed**: 9 to 45 s |
| Right rows, also when machines fail | None wrong of the 132,960 bundles that were checked, in four runs |

#### Hardware and data

The machines have 4 GiB a core, and their speeds can differ by a factor of two. Some store machines lost half of their CPU time to
their hosts. **Traffic goes through tunnels** that use the machines' cores, with a round trip of 2 ms or more. Nothing used TLS.

| | Small cluster | Large cluster |
|---|---|---|
| Workers, of 8 cores and 8 slots | 13 | 100 |
| MinIO, on machines of 4 cores | 20 | 150 |
| The store's ceiling | 3.7 GB/s | 20.1 GB/s |

Each scheduler and catalog had 4 cores and a standby, and the state was in `rebundle store`. MinIO 2025-01-20 ran with
sets of two machines, no parity and `--no-compat`. A store with redundancy would need more machines. The ceiling is what curl moves in 10 s,
in objects of 16 MiB without checksums, with two PUTs for each GET and 32 streams on each worker.

The [dozen decoders](../bench/README.md#method) read a Corvid chain, in which one bundle in a hundred has 40 times the ordinary mean. The
[mixed models](../bench/README.md#sets-of-functions), which have been tuned on, read four tables. Before each timing, functions with a bug
leave a fiftieth of the rows in each table. The standard faults are on: 2% each of the catalog's replies dropped, delayed and duplicated,
and 350 requests a minute. [A later section](#reruns-on-real-machines) names the release builds, which all precede 0.6.0.

#### The dozens

Times run from the first submit until the slowest command has returned. The rate counts bytes read and written.

| Work | Slots | Bundles, GB | Time | 95% committed | GB/s | Read, over the source | Slot time redone | A run of 20 bundles meanwhile |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| Decoders | 104 | 1,040, 105 | 84.8 s | 84.5 s | 3.75 | 1.06 | 0.8% | 24 and 45 s |
| Decoders | 800 | 8,000, 793 | 143.1 s | 140.7 s | 16.7 | 1.04 | 0.3% | 9 to 39 s |
| Mixed | 104 | 1,040, 91 | 64.4 s | 52.8 s | 2.34 | 1.13 | 2.0% | 22 and 26 s |

Every bundle of the decoders was compared with the oracle's counts and checksums. The mixed run has only its number of rows checked, against
an earlier run whose every bundle was. The mixed models have not run on 800 slots.

**The store is the limit** for as long as there is data to move, and workers use about a third of their CPU or less. On 800 slots that lasts 117 s, at the
ceiling. Then 33,000 bundles wait to be committed, since the smallest come last and outrun the catalog.

A small run waits behind the others' requests at the store. On the large cluster, curl meanwhile took 1.2 s at the median to
upload 8 MiB, and 8.5 s at worst.

**Extrapolated, not measured:** at the rate of 800 slots, 42,000 bundles take 13 minutes. Five would need a store that moves 42 GB/s.

Importing the 793 GB in place took 11 minutes, mostly over the checksums of files of 2.8 GB. Such a file now gets eight requests at once in
place of one, which has not been timed.

#### Machines failing

The decoders reran 1,000 bundles on 800 slots. About six seconds in, a third of the workers were cut off for good, and then destroyed.
The active scheduler and the active catalog lost power next, and did not come back.

The run took 38.7 s. It redid 15% of its slot time, no bundle was unresolved for over 7.6 s, and all 12,000 were right.
It has no twin without those faults.

### From 5caeee6

First runs, just before 0.2.0.

#### Hardware and data

The build is of 5caeee6, optimised but **not a release build**. The machines are AMD EPYC with 4 GiB a core, and their speeds can
differ by a factor of two. **Their traffic goes through tunnels** that use their cores, with a round trip of 2 ms or more. Nothing used TLS.

| | Small cluster | Large cluster |
|---|---|---|
| Workers, with a slot for each core | 13 of 8 cores | 85 of 8 cores; then 94 of 8 and 12 of 4 |
| MinIO, on machines of 4 cores | 24 | 184 |
| Source | 1,000 bundles, 98 GB | 3,100 bundles, 297 GB |
| The store's ceiling | 4.39 GB/s | 25.7 GB/s |

Each scheduler and catalog had 4 cores and a standby, and the state was in `rebundle store` on 2 cores. MinIO 2025-01-20 ran with
sets of two machines, no parity and `--no-compat`. A store with redundancy would need more machines.

The source is a Corvid chain, in which one bundle in a hundred has 40 times the ordinary mean. Every run wrote new tables, under
the standard faults: 2% each of the catalog's replies dropped, delayed and duplicated, and 350 requests a minute.

The ceiling is what curl moves in 10 s, in objects of 16 MiB without checksums, with two PUTs for each GET and 32 streams on each
worker. On the small cluster, 8 and 16 streams gave 3.35 and 4.02 GB/s, so the true ceiling may be higher. The large one's was taken
from 85 workers.

#### The dozen

Times run from the first submit until the slowest run was done. The rate counts bytes read and written.

| Slots | Time | 95% committed | GB/s | Of the ceiling | Read, over the source | Slot time redone | A run of 20 bundles meanwhile |
|--:|--:|--:|--:|--:|--:|--:|---|
| 104, checked | 86.7 s | 85 s | 3.35 | 76% | 1.05 | 0.1% | 16 to 21 s |
| **104, the worst** | **92.1 s** | 91 s | 3.16 | 72% | 1.05 | 0.4% | 8 to 22 s |
| 104 | 86.3 s | 85 s | 3.36 | 77% | 1.04 | 0.3% | 17 to 24 s |
| 104 | 86.8 s | 86 s | 3.36 | 77% | 1.05 | 1.2% | 17 to 23 s |
| 680 | 76.2 s | 72 s | 12.0 | 47% | 1.16 | 14% | 4 to 15 s |
| 800, checked | 95.7 s | 80 s | 9.6 | 37% | 1.17 | 14% | 9 to 48 s |

Every run wrote 1.9 times the source. In a checked run, bundles were compared with the oracle's counts and checksums: all 12,000 on 104 slots,
and 36,600 of 37,200 on 800, where one checker's download never ended. Runs over the same source had the same number of rows.

**On 104 slots the store is the limit** until the last seconds, and workers use 42% of their CPU. Small runs suffer from it:
on the idle cluster the same 20 bundles take 2.5 to 2.9 s.

**On the large cluster a few store machines set the end.** Over 95% of the bytes are uploaded within 40 s. Then one or two pairs of store machines
are saturated while the rest idle, and slots and commits wait. [The journal](#on-800-slots-a-few-store-machines-set-the-end)
has the evidence. Scaling is counted in source bytes a second for each slot, against the mean on 104. Each slot had four or five
bundles, against ten on the small cluster, so a longer run should scale better. None was measured.

#### Machines failing

One run on the small cluster, starting on 104 slots. Seconds are those at which the faults were ordered.

| Second | Fault |
|---|---|
| All along | Clocks off by -6 to +7 minutes, on four workers and the first active scheduler and catalog |
| From 12 | One worker is capped at 100 Mbit/s |
| 18 | Two workers are destroyed |
| 28, 40 | The active scheduler, and then the active catalog, lose power for 5 s |
| 50 to 70 | Two workers are cut off |
| 60 | A worker loses power for 5 s |
| 76 | The state store loses power for 3 s, and with it all unsynced writes |

| | Without these faults | With them |
|---|---|---|
| Time | 88.0 s, the mean of four | 97.5 s |
| Time that the lost slots would explain | | 114 s |
| Slot time redone | At most 1.2% | 7% |
| Longest that a bundle was unresolved | 3.6 s | 14.2 s |
| A run of 20 bundles meanwhile | 8 to 24 s | 4 to 49 s |
| Checked against the oracle | One run's 12,000 bundles, none wrong | All 12,000, none wrong |

The 114 s count the capped worker as lost. They overstate the loss, since the remaining slots wait less for the store. So the faults
themselves cost between nothing and 11%.

#### What five minutes needs

**Extrapolated, not measured.** The whole job is 42,000 bundles, 4.2 TB.

| For five minutes on 800 cores | Needed | Measured |
|---|---|---|
| The store gives and takes | 15 and 27 GB/s | 12 GB/s in all, over a run |
| Its ceiling, if we reach 72% of it | 57 GB/s | 25.7 GB/s |
| MinIO without parity, through such tunnels | About 1,650 cores | 736 |
| Workers' CPU, tunnels included | About 540 cores | 38 core seconds for each GB of source |
| Commits a second | 1,680 | The standard faults allow 2,917 |

The tail would have to go as well. At the rate of the whole run on 800 slots the job takes 23 minutes, and at the worst rate on 104, 66 minutes.

### From 3b34f05

Each is one run. A release build of 3b34f05, except under "Older code". AMD EPYC virtual machines with
4 GiB of memory a core, and Linux. Their processors differ by up to a factor of two. Their network
runs through tunnels that use their cores, with a round trip of 2 ms or more.

| Role | Machines |
|---|---|
| Data store | MinIO on 50 of 3 cores |
| Workers | 14 of 8 cores |
| Scheduler, catalog | Each on 4 cores, with a standby on 1, over TLS |
| State store | `rebundle store`, on 2 cores |

MinIO 2025-01-20 ran with sets of two drives, no parity and `--no-compat`, over plain HTTP. A store
with redundancy would need more machines.

The source is a Corvid chain of 3.6 billion logs in 2,004 bundles: 208 GB, so 104 MB a bundle. Sizes
are log-normal with a mean of about 70 MB, one bundle in a hundred is 40 times that, and four have
about 4 GB. Every run had the standard faults: 2% each of the catalog's replies dropped, delayed and
duplicated, and 350 requests a minute. Every bundle of every run in the tables was checked against
the oracle's counts and checksums, and none was wrong.

#### The dozen at 100 MB a bundle

| Measured, on 112 cores | 112 slots | 224 slots |
|---|---|---|
| First submit until the slowest run was done | 133 s | 105 s |
| Source a second | 1.57 GB | 1.98 GB |
| Read, written | 217 GB, 398 GB | 230 GB, 399 GB |
| Checked | 24,048 bundles, 6.5 billion rows | The same |
| A run of 20 bundles meanwhile, from the same user | 8.2 to 13.3 s, median 10.4 | 14.2 to 21.3 s, median 16.6 |
| Work redone, in slot seconds | 0 of 10,983 | 0.6 of 16,816 |
| Longest that a bundle was unresolved | 2.9 s | 1.1 s |
| CPU in use: workers | 53% | 70% |
| CPU in use: the store, and its busiest machine | 57%, 83% | 67%, 85% |
| CPU in use: scheduler, catalog | 8%, 5% | 8%, 6% |

**Waiting for the store limited it.** Every slot was busy until the last seconds, while half of the
workers' CPU time went unused. Requests are spread evenly over unequal machines, so the slowest
probably set the pace. Two slots to a core hide some of the wait: the dozen is 26% faster, and a small
run slower. Commits averaged 230 a second, far below the catalog's limit.

That build gave the small run only an even share of its user's slots. A small run now goes first, which
has been [measured on one machine](older-figures.md#scheduling-on-real-processes) alone.

**Extrapolated, not measured.** At these rates, 42,000 bundles of 100 MB take 45 and 35 minutes. If
both grow in proportion, 30 minutes needs about 135 worker cores and 180 for the store. The disks
could not hold such a run.

#### Scaling

A slot for each core, and the same store. The costly function is the ERC-20 decoder, hashing each
transfer 24 times. The ranges differ a little in size, so scaling is counted in rows written a second.

| Work | Slots | Bundles | Time | Million rows/s | Of linear |
|---|---|---|---|---|---|
| Costly | 50 | 100 | 19.1 s | 3.97 | |
| | 112 | 200 | 17.8 s | 8.35 | 94% |
| The dozen | 50 | 600 | 51.5 s | 36.2 | |
| | 112 | 2,004 | 133.0 s | 48.6 | **60%** |

The dozen on 112 slots is the run above, so it also had small runs beside it.

#### Machines failing

The dozen over the whole source, starting on 112 slots.

| Second | Fault | Effect |
|---|---|---|
| All along | Clocks off by -6 to +7 minutes, on six workers and both standbys | None |
| 14 | Two workers of 14 destroyed | |
| 25 | The active scheduler loses power | The standby is active within 2 s |
| 39 | The active catalog loses power | Commits pause for about 4 s |
| 53 to 73 | Four workers cut off | They work again within 2 s of healing |
| 78 to 98 | Nothing that the active scheduler sends arrives | The other is active after 11 s |
| 103 to 123 | Nothing reaches the active catalog | Commits pause for about 12 s |
| 128 to 133 | The state store loses power, and with it all unsynced writes | Commits pause for about 8 s. Few were left by then |

| | Without these faults | With them |
|---|---|---|
| Time | 133.0 s | 136.8 s |
| Time that the lost slots explain | | 159 s |
| Work redone, in slot seconds | 0 | 152 of 9,358 |
| Longest unresolved | 2.9 s | 12.3 s |
| A run of 20 bundles meanwhile | 8.2 to 13.3 s | 8.8 to 21.3 s |

The explained time is that of 112 slots for 133 s, less 16 slots from second 14 and 32 slots for 20 s.
The run beat it because the same work took 15% less slot time. Fewer slots wait less for the store,
and these machines' speed varies between runs. So this shows no large cost, and cannot show a small one.

#### Older code

These are from 289d684, and 81a6368, which bounded splitting. Both precede the present reader, writer
and splitting. They have not been repeated. The store was MinIO on 82 machines of 4 cores, and the
source 8.4 billion logs in 42,000 bundles, 484 GB, as uneven as above.

The dozen ran before that bound, on 800 slots that shared the store's 328 cores:

| | Measured |
|---|---|
| First submit until the slowest run was done | 299 s |
| Read, written | 512 GB (1.06 times the source), 1,015 GB in 556,528 files |
| Checked against the oracle's counts and checksums | 504,000 bundles, 15.1 billion rows, none wrong |
| A run of 20 bundles meanwhile, from the same user, twelve times | 1.2 to 7.9 s, median 3.0 |
| Work redone | None |
| Longest that a bundle was unresolved | 4.7 s |

Two things limited it in turn. For the first 75 s, on the largest bundles, every slot was busy and
the machines were the limit. After that slots waited for commits, which ran at about 2,000 a second,
of the 2,917 that 350 requests of 500 jobs allow. That reads "350 commits a minute" as requests. A
catalog that limits the swaps themselves would take a day.

Scaling had a slot for each dedicated core, and 20 bundles for each slot. The costly function hashed
every log 24 times, and then decoded swaps.

| Slots | Costly: time | Bundles/s | Of linear | Dozen: time | Bundles/s | Of linear |
|---|---|---|---|---|---|---|
| 50 | 47.7 s | 21 | | 14.3 s | 840 | |
| 200 | 45.1 s | 89 | 106% | 42.7 s * | 1,123 | 33% |
| 400 | 46.5 s | 172 | 103% | 43.7 s | 2,199 | 33% |

\* Half of this went on one bundle that was split over a thousand times. Bounding splits
took the run on 400 slots from 97 s to 44. This one was not measured again.

Over 100% is probably the machines' differing speeds. The dozen cannot scale on bundles this small:
four times 840 is already more than the catalog allows.

## Wrong guesses

- **"No promise depends on a clock, so skew is harmless."** The promises held, and the cluster stood
  still for seven minutes.
- **"The store's bytes will be the limit."** They were on the small cluster, at 930 MB/s from 24
  cores. On the large one, bundles small enough to fit its disks made commits the limit.
- **"What spreads rebundle over the store will spread the checker."** curl takes a name's first
  address. Fifty checkers hit one node, which refused them.
- **"The costly function is still costly."** The scan now picks out swaps before the hashing, so it
  hashed a twentieth of the logs, and ran for 9 s. Hashing transfers kept the workers 95% busy.
- **"The run with faults was so quick because its baseline ran on cold machines."** A late run without
  faults took as much slot time as the first: 10,721 s against 10,983, though its end met full drives.

## Questions for reruns on real machines

One machine has 32 cores and one store process, so it cannot show a slow store machine, nor hundreds of idle slots that turn on one file.

1. Is the tail on 800 slots gone, when each slot has ten bundles of 100 MB and the tables exist?
2. What keeps the dozen below the store's ceiling?
3. Is every bundle right if a third of the workers, the active scheduler and the active catalog go at peak load?

104 slots give the baseline, and answer the second. The first needs 800, with as many store machines for each slot.

## Reruns on real machines

The decoders on 104 slots ran 1d8bb01c. The mixed models ran a draft of be775120, which gave a scan the same memory in other parts.
The 800 slots ran 944f61d6 before it was rebased, so without the shrink guard's spot check. The first and the last have the same path
for row-wise SQL, but for faster kernels and the changes below.

1. **The tail of hot files is gone**, and a tail of commits has taken its place. Uploads ran at 13 GB/s and reads at 6 until second 117.
   Costliest first leaves the smallest bundles for the end, so the backlog grew from 2,000 at second 65 to 33,000, and then fell by about 1,500
   a second. The catalog's limit allows 2,917, and why it got half was not found. Mixing small bundles in early would hide those 26 s, and
   reach the ceiling. It was not built. The untimed run with a bug, which only reads, did have a tail: 14 s of 80 for its last 1%.
2. **Nothing else keeps decoders below the ceiling.** With 52 slots on the same 13 workers they took 94.7 s against 84.8.
3. Every bundle was right. The budget left room for only 1,000 bundles in that run.

### The mixed models took 337 s

Workers used 11% of their CPU. They read 272 GB for a source of 91, and store machines sent about five times what workers received. On one
machine the same functions read 1.2 times their source, as its store answers in a millisecond and reads only the bytes asked for.

- Four sources shared 13 MB for fetching, so each column came in requests of 512 KiB, one at a time. MinIO reads whole stripes of 1 MiB.
- A task claims its first step before the input arrives, so the wait probably counted as the pace of one block. 1,040 bundles were split 4,000 times, and each
  piece fetched its row group from the start. That slowed the store, and lengthened the waits.

| Option | |
|---|---|
| Spool row groups to scratch disk | Not built: a write and a read of every byte |
| Borrow from the slot's pool | Not built: it lends only once a read of 1 MiB was quick, and none was that large |
| **A shared task of blocks fetches with part of the operators' share, and the first wait is no pace** | 64 s, 103 GB read, 937 splits. The two were not timed apart |

A third of the splits left came from small runs, each cut halving a task ten times. A cut now frees its halves together (944f61d6), which
has no figure of its own. A join that runs alone still reads in small requests.

### A small run takes 9 to 47 s

On 52 slots its submit took 1 to 3 s, its work 7 to 30, and the command then waited 2 to 14 s for the table's metadata. That takes two listings,
and a listing in MinIO asks every set, so it probably waits for the slowest. Halving the slots did not help. Not tried: holding back large runs'
requests while a small one works, and metadata without listings, which guard against a destroyed hint.

### Imports

| Source | Code | Time |
|---|---|--:|
| 105 GB of logs | One worker reads every row's key, block and hash | 240 s |
| 74 GB in four tables | The same | 150 s |
| 91 GB in four tables | Workers share that in batches (d39b3d5f) | 82 s |
| 793 GB of logs, on 100 workers | The same | 672 s |

In the last, ordinary files took seconds. But a file of 2.8 GB was read in 4,000 requests one after another, at 20 MB/s, and answers were awaited
in order, so later batches could not start. Both are changed in 4d7a6a6e, unmeasured. That wait used the time that was meant for the mixed models on 800 slots.
Footers are still read by one worker, and so are the rows of unsorted shards.

Wrong guess: that the small cluster's rehearsal covered the large import. It had no hot files.

## Questions for 0.6.0 on 800 slots

The figures above are of earlier builds. One machine has neither hundreds of slots nor a saturated store of many machines, so it cannot say:

1. Do the mixed models, which have never run on 800 slots, keep them busy?
2. Is the decoders' backlog of commits at the end gone? It took 26 s of 143.
3. Does a small run finish within 5 s beside them?
4. Is the import, which took 672 s, now quick?
5. Is every bundle of a full-size rerun right if a third of the workers, the active scheduler and the active catalog go at peak load?

Each needs the large cluster as it was, or the answer could not be compared.

The third was dropped as a question, since [its change did not help](reruns.md#a-window-on-transfers-did-not-help). Small runs were timed all the same.

## What f5b7d2e7 did on 800 slots

[The figures](figures-of-0.6.0.md#on-real-machines) cost 896 core-hours.

1. **The mixed models keep three quarters of the slots busy.** Commits ran at about 700 a second for the first 69 s, and at 2,300 after that. So the backlog
   still reaches 35,000. Probably the catalog's lookups wait at the saturated store; none was traced. Mixing light bundles in cannot help while that is so.
2. Not answered: the decoders' import was too slow.
3. No: 5.5 to 25 s.
4. **No.** The shared part took about 15 s for each of the first two large tables, but [one worker still examines every file](bugs/one-worker-examines-an-import.md).
5. Not answered, because of the crash below.

It also found a [collapse on one slow store machine](bugs/slots-overwhelm-a-slow-store-machine.md), and [a file that blocks its job for good](bugs/denied-staged-file-never-resolves.md).

### A rerun crashed both catalogs

The rerun that was meant for failing machines went into tables whose first runs had been cancelled at 99%, and so had scattered holes. About a second after the submits the
active catalog panicked in `summaries::locate`, and then its standby. They did so again at both restarts, the second after the submits were ended and the one open run was
cancelled. The faults came 20 s after the submits, and so hit an idle cluster. From the code, the shrink guard's spot check drew a row in a leaf with over four extents, for
which the level above records no rows. The timed rerun had fewer holes, and escaped. [It is fixed](bugs/spot-check-panics-on-scattered-bundles.md).

### Mistakes in the method

- The decoders' chain was generated and imported beside the first import and the first run, to use the wait. So neither import has a clean time.
- The first run's other errors hid that of the submit whose hashes were being checked.
- The store machines' samples of the timed rerun were not collected.
- Wrong guess: that the checksums were all that made an import slow.

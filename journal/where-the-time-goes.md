# Where the main job's time goes

## Questions for real machines

One machine has neither 800 slots nor a store of many machines, so it cannot say:

1. How far from the hardware's limit are twelve reruns of 42,000 bundles on 800 slots, and what do the slots wait for?
2. Does the rate follow the store's ceiling from 104 slots to 800?
3. Are all rows right, and what time is lost, when workers, a scheduler, a catalog and a store machine fail at peak load?

104 slots answer the third, and rehearse the first.

The first run on 800 slots was not yet the whole job, which leaves these for a second:

4. With all twelve models, 55 MB a bundle and filters on, is the slowest run settled within a tenth of the catalog's 176 s? Do hot bundles in pieces end the tail, and is no slot killed?
5. Do an import of 2.3 TB and an index of 13 billion hashes end near the store's limit, when some of 250 machines are slow?

One machine holds neither 2.3 TB nor a store that moves 20 GB/s. A smaller cluster would be bound by its store and not by the catalog, and so would not show whether the hot bundles fit beside the catalog's time.
The smallest that does has 50 workers of 8 cores and 196 store machines of 4.

## Method

[The commands](../bench/README.md#on-many-machines) rerun twelve mixed models at once under the standard faults, while one more user starts runs of 20 bundles. `sample.py` reads
every machine's counters each second, and `account.py` makes the tables. A machine has finished a phase with 99% of its bytes or CPU time. A slot computes while its function's
thread is on a core, and waits for the store for the rest of its task. The machines are virtual, their traffic goes through tunnels that use their cores, and their hosts steal CPU time unevenly.

## On 104 slots

One run of c8d73a50: 13 workers of 8 cores, and MinIO on 20 machines of 4. The four tables have 4,200 bundles and 195 GiB, with a 40-fold bundle in every 420. All 50,400 bundles were right.

**It took 187 s, and the limit is 101 s.** The limit is the 168 GB that crossed the workers' network, over the 1.66 GB/s that curl sustains there. That is 112 GB written and 56 GB read:
the workers' caches, warm from the first run, gave the other 109 GB. The slots' 1,900 CPU seconds would need 18 s, and the catalog 17 s.

| Phase, s | Half | 90% | Last |
| --- | --: | --: | --: |
| Workers read | 183 | 185 | 185 |
| Workers compute | 178 | 181 | 182 |
| Workers upload | 173 | 180 | 182 |
| Runs return | 182 | 186 | 187 |
| Bundles are settled | 86 | 164 | 187 |

| Request, s | Count | Typical | Slowest 1% |
| --- | --: | --: | --: |
| Listing the runs | 136 | 0.63 | 3.00 |
| Uploading 1 MiB with curl | 239 | 0.15 | 1.88 |
| A small run | 11 | 8.69 | 14.67 |

Until 90% of the bundles were settled, at 164.3 s:

| Slots | Share |
| --- | --: |
| Computing | 9% |
| Waiting for a core | 0% |
| Waiting for the store | 42% |
| Without a task | 50% |

| Runs wait for | Share |
| --- | --: |
| slots | 0% |
| store | 100% |

| Cores | Busy | On disk | Stolen | Idle | Busiest | GB/s in | Out | Disk read | Written | Programs |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 catalog | 5% | 0% | 5% | 91% | 12% | 0.00 | 0.00 | 0.00 | 0.00 | catalog 3%, process_api 1%, kernel 1% |
| 1 client | 5% | 0% | 4% | 91% | 9% | 0.00 | 0.00 | 0.00 | 0.00 | kernel 1%, process_api 1%, python3 1% |
| 2 scheduler | 8% | 0% | 9% | 84% | 29% | 0.00 | 0.00 | 0.00 | 0.00 | scheduler 3%, mesh0d 2%, process_api 1% |
| 1 state | 5% | 1% | 0% | 96% | 5% | 0.00 | 0.00 | 0.00 | 0.00 | store 2%, mesh0d 1%, process_api 1% |
| 20 store | 30% | 1% | 21% | 47% | 86% | 1.92 | 1.60 | 0.20 | 0.68 | minio 15%, mesh0d 9%, process_api 7% |
| 13 worker | 17% | 0% | 12% | 71% | 61% | 0.32 | 0.68 | 0.06 | 0.29 | slot 11%, mesh0d 2%, worker 2% |

| Worker | Done, s | Read, GB | CPU s | Stolen s |
| --- | --: | --: | --: | --: |
| Last | 182 | 5 | 188 | 654 |
| Last but 1 | 181 | 5 | 128 | 43 |
| Last but 2 | 179 | 6 | 151 | 129 |
| Median | 178 | 5 | 151 | 138 |

**The machines mostly waited.** Three slow store machines set the pace, and the [window](budgeting-transfers.md) swung between 400 and 4,300 MB, which left half of the slots without a task.
The tail is short: the last worker, which lost 44% of its CPU time, ended 4 s after the median. So the next steps were [steering](steering.md) and a steadier window.

The first runs, which are not timed above, showed two more things:

- One model's submit had the hashes of two tables compared. That kept 48 of the store's 80 cores busy with small reads for 45 s. Inspections are outside the window, so it closed on the runs: 3 slots worked.
- That model joined the shared scan late, and so read its sources again at the end.

Importing the tables in place took 224 s.

## The whole job

One run of 837d5313: all twelve mixed models, rerun at once over 42,000 bundles on 800 slots, under the standard faults and with filters on. The four tables have 2,201 GB, or 52 MB a bundle, and 64 bundles have 2 GB each.
There were 50 workers of 8 cores and 16 slots, and MinIO without parity on 196 machines of 4, with `net.ipv4.tcp_mem` tripled. Each catalog had 8 cores and each scheduler 4. The workers' caches were warm from the run with the bug.

The runs read 1,643 GB, of which about 1,390 crossed the network, and wrote 1,176 GB. **All 504,000 bundles, with 23,636,272,462 rows, equalled Polars' answers.**

**It took 182.2 s, and the limit is 176 s.** That is the catalog's: 504,000 jobs at 500 a request and 350 requests a minute need 173 s, and 2% of the replies are lost. The workers moved 20 GB/s while every slot was busy,
at which their 2,660 GB need 133 s. The slots' 21,300 CPU seconds need 53 s.

| | First run | Target | This run |
|---|--:|--:|--:|
| Until the slowest is settled | 247 s, on 25 MB | 190 s | 182 s |
| From 90% to the last | 57 s | 25 s | 18 s |
| Slots killed | 65 | None | One, not for its memory: **missed** |
| A small run meanwhile, at worst | 87 s | 10 s | 10.1 s: **missed** |
| From the imports until a join by hash can start | Over 440 s | 60 s | 51 s after the last import. 71 s after those of its own two tables: **missed** |

| Phase, s | Half | 90% | Last |
| --- | --: | --: | --: |
| Workers read | 146 | 147 | 148 |
| Workers compute | 148 | 150 | 158 |
| Workers upload | 148 | 150 | 151 |
| Runs return | 181 | 182 | 182 |
| Bundles are settled | 94 | 164 | 182 |

| Request, s | Count | Typical | Slowest 1% |
| --- | --: | --: | --: |
| Listing the runs | 185 | 0.33 | 2.34 |
| Uploading 1 MiB with curl | 269 | 0.11 | 1.23 |
| A small run | 13 | 6.50 | 10.11 |

Until 90% of the bundles were settled, at 164.2 s:

| Slots | Share |
| --- | --: |
| Computing | 13% |
| Waiting for a core | 4% |
| Waiting for the store | 56% |
| Without a task | 28% |

| Runs wait for | Share |
| --- | --: |
| store | 81% |
| slots | 0% |
| catalog | 19% |

| Cores | Busy | On disk | Stolen | Idle | Busiest | GB/s in | Out | Disk read | Written | Programs |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 catalog | 12% | 0% | 2% | 87% | 25% | 0.01 | 0.01 | 0.00 | 0.00 | catalog 9%, tunnels 1% |
| 1 client | 5% | 0% | 1% | 96% | 6% | 0.00 | 0.00 | 0.00 | 0.00 | tunnels 1% |
| 2 scheduler | 24% | 0% | 2% | 74% | 49% | 0.03 | 0.01 | 0.00 | 0.00 | scheduler 14%, tunnels 4% |
| 1 state | 20% | 0% | 2% | 79% | 22% | 0.03 | 0.01 | 0.00 | 0.01 | store 10%, tunnels 4% |
| 196 store | 45% | 1% | 8% | 45% | 80% | 26.30 | 27.98 | 2.29 | 7.60 | minio 16%, tunnels 13% |
| 50 worker | 53% | 0% | 8% | 40% | 77% | 8.49 | 7.76 | 0.14 | 2.10 | slot 32%, tunnels 7% |

| Worker | Done, s | Read, GB | CPU s | Stolen s |
| --- | --: | --: | --: | --: |
| Last | 158 | 9 | 292 | 705 |
| Last but 1 | 157 | 15 | 342 | 528 |
| Last but 2 | 152 | 27 | 437 | 94 |
| Median | 148 | 28 | 437 | 55 |

**The catalog set the pace from second 5 to the end.** The scheduler sent it 1,051 requests in 180 s, and none was refused. The backlog rose to 99,000 jobs, the workers were done by second 151,
and the tail is that backlog draining at the limit. The last workers were those whose hosts took a third to half of their CPU time, and they held nothing up. The other 6 s are the first commit, at 4 s, and the tables' metadata.

### What each change gained by itself

The machines were lent for one run, so these are from one machine, mostly one run each. "Virtual" is the real scheduler with model workers, at full size.

| Change | Measured | Before | After |
|---|---|--:|--:|
| [Hot bundles in pieces](hot-bundles.md) | Virtual, with a window | 197.9 s | 179.9 s |
| | The mixed models on 8 slots and a slow store | 79.1 s | 24.5 s |
| [A full request in each turn](every-turn.md) | Virtual, with a prompt store | 180.4 s | 177.7 s |
| | Virtual, with a harsh tail, on two seeds | 772, 660 s | 185, 194 s |
| [Joined reads](few-requests.md) | GETs a bundle; MinIO's stripes over the bytes | 31.4; 1.62 | 19.8; 1.36 |
| [Fewer trips](serial-trips.md) | The worst small run beside twelve first runs of 10,000 bundles | 11.1 s | 5.1 s |
| [Backups of inspections](inspect-tasks.md) | An import with one worker of four at 5% speed | 34.2 s | 12.0 s |
| [Filters in the import's pass](skipping-bundles.md) | Times that an import reads its files | 1.65 | 1.11 |
| [The index of hashes](hash-keys.md) | Requests for 250 million rows | 9,416 | 4,964 |
| | A first run's CPU time over a rerun's, once the index is made | 1.30, 1.37 | 1.07, 1.01 |

The fixes between 0.8.0 and ce7ab7cb, which came before these, were timed on a quiet machine in three turns each. The mixed models' reruns took 2.5 to 3.3 s against 2.5 to 2.9, and the decoders' 1.0 to 1.1 against 1.1 to 1.2.
Twelve choked reruns of 4,000 tiny bundles took 20.9 to 22.1 s against 21.4 to 22.1. Without the limit they took 12.3 to 14.1 against 11.6 to 13.7, and unchanged ones 11.0 to 16.1 against 9.5 to 13.0.

With all of them, 1b75e1a7 was timed against 0.8.0 on a quiet machine. These are medians of three turns, in seconds.

| | 0.8.0 | 1b75e1a7 |
|---|--:|--:|
| The mixed models' first run; their rerun | 8.2; 5.9 | 5.4; 5.4 |
| The decoders' rerun | 1.11 | 0.95 |
| Twelve first runs of 10,000 tiny bundles; the worst small run beside them | 19.6; 9.0 | 18.1; 5.7 |
| Their choked reruns; the worst small run | 49.9; 6.9 | 46.9; **8.6** |
| Without the limit | 26.3 | 20.1 |
| Unchanged | 27.2 | **34.0**, from 29.8 to 41.1 |

### Before the reruns

| Step | Took | Limit | |
|---|--:|--:|---|
| Importing the four tables | 416 s | 110 s | The script's deadline stopped three of them at 330 s, when the two large ones' files had been examined. Repeated 12 s later, they read none of those again, and took 36 to 74 s |
| The index of 14 billion hashes | 71 s | 27 s | Workers read 478 GB, wrote 152 and used 4,400 CPU seconds |
| The run with the bug, without faults | 155 s | | It read 1,617 GB, at the store's pace |

**Wrong guess:** that the import would take 130 to 170 s. Workers read 2,683 GB, or 1.22 times the files, with 28,400 CPU seconds, and half of their cores idled. For two minutes they read 10 to 12 GB/s, with eight inspections each.
Then it was 7 to 8 GB/s, with two to six. [Requests waited for their slowest batches](bugs/large-import-leaves-workers-idle.md). The serial end of each import was not traced.

### When both leaders fail

The same cluster reran the first 8,000 bundles. At second 17, the active scheduler, the active catalog and five workers were cut off for good. **All 96,000 bundles were right.**

It took 56.9 s. There was no calm twin, but at the pace above it would take about 40 s. The new scheduler was active within 6 s, with 33,400 unresolved jobs. It settled those at 1,400 a second, though it sent six requests a second.
That cost about 12 s, and 30 s was the longest that a bundle was unresolved. **Wrong guess:** that the requests were half full. They were full, but each job took [an ask and then a commit](bugs/takeover-asks-before-it-commits.md). That is mended, and has not run on real machines.

## The first run on 800 slots

One run of b5d64c52 with a draft of the new window (013a0b1f): twelve reruns of 42,000 bundles on 800 slots. There were 66 workers of 8 cores, and MinIO without parity on 184 machines of 4.
Each worker had 12 or 13 slots, since they mostly wait. The caches were cold, and `catalog.filters` was off.

**The bundles are smaller than the brief's.** The chain has 47 MB a bundle, and about 64 bundles are 40 times that. But the traces' import and one model's check of hashes did not end in the time that the
machines were lent for. So nine of the mixed models ran, and three of them twice, on 25 MB a bundle. They read 1,148 GB and wrote 1,379 GB, or 27 billion rows.
At least 491,580 of the 504,000 bundles were compared with Polars' answers, and none was wrong. The other checkers were stopped after 170 s, and their counts lost.

**It took 247 s, and the limit is 173 s.** That is the catalog's: 504,000 jobs, at 350 requests a minute and 500 jobs in each. The store moved 22 GB/s while every slot was busy, at which the bytes need 115 s.
curl's ceiling was not measured, since its probe ran out of time. The slots' 16,000 CPU seconds need 30 s.

| Phase, s | Half | 90% | Last |
| --- | --: | --: | --: |
| Workers read | 223 | 226 | 242 |
| Workers compute | 221 | 224 | 240 |
| Workers upload | 218 | 221 | 233 |
| Runs return | 232 | 243 | 247 |
| Bundles are settled | 112 | 190 | 247 |

| Request, s | Count | Typical | Slowest 1% |
| --- | --: | --: | --: |
| Listing the runs | 223 | 0.38 | 2.99 |
| Uploading 1 MiB with curl | 344 | 0.09 | 1.53 |
| A small run | 11 | 6.86 | 87.34 |

Until 90% of the bundles were settled, at 190.1 s:

| Slots | Share |
| --- | --: |
| Computing | 7% |
| Waiting for a core | 1% |
| Waiting for the store | 52% |
| Without a task | 40% |

| Runs wait for | Share |
| --- | --: |
| store | 46% |
| slots | 0% |
| store_throttling | 1% |
| catalog | 53% |

| Cores | Busy | On disk | Stolen | Idle | Busiest | GB/s in | Out | Disk read | Written | Programs |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 2 catalog | 26% | 0% | 5% | 69% | 56% | 0.01 | 0.01 | 0.00 | 0.00 | catalog 20%, mesh0d 3%, process_api 2% |
| 1 client | 5% | 0% | 2% | 95% | 6% | 0.00 | 0.00 | 0.00 | 0.00 | process_api 1%, kernel 1%, mesh0d 1% |
| 2 scheduler | 23% | 0% | 5% | 72% | 52% | 0.00 | 0.01 | 0.00 | 0.00 | scheduler 12%, process_api 5%, mesh0d 4% |
| 1 state | 47% | 2% | 3% | 49% | 50% | 0.00 | 0.01 | 0.00 | 0.01 | store 22%, mesh0d 11%, process_api 7% |
| 184 store | 33% | 1% | 10% | 56% | 79% | 20.33 | 17.90 | 1.54 | 7.13 | minio 12%, process_api 9%, mesh0d 8% |
| 66 worker | 25% | 0% | 10% | 66% | 70% | 4.22 | 7.34 | 0.00 | 3.80 | slot 14%, process_api 4%, mesh0d 3% |

| Worker | Done, s | Read, GB | CPU s | Stolen s |
| --- | --: | --: | --: | --: |
| Last | 240 | 10 | 265 | 1052 |
| Last but 1 | 229 | 13 | 282 | 474 |
| Last but 2 | 226 | 20 | 249 | 200 |
| Median | 221 | 18 | 243 | 128 |

**Up to 90%, the catalog's limit sets the pace.** The backlog fills in 30 s, and from then on slots wait for it by turns. 90% took 190 s, against the limit's 156. Two dips to 3 requests a second, at 40 s and 150 s,
cost about 10 s, and were not traced. [Steering](steering.md) worked: the two slowest store machines received 41 MB/s, which is what their own disks wrote, against a mean of 110.

**The tail of 57 s is the hot bundles.** From 190 s to 225 s workers read over 300 GB for about a hundred bundles.

1. The hot bundles went first, as they should. Nearly every one outgrew its slot's 512 MiB within seconds, with twelve writers beside a slow store: 65 slots were killed.
2. Their jobs were tried again in quarters, so each was read at least four times.
3. Bundles that the most runs can read together went first, so those quarters waited for the very end.

The third is mended: a bundle of eight times the usual cost now goes first, however few runs need it. That has a test, but has not run on real machines.
The last 15 s were one worker that lost 53% of its CPU time, and the tables' metadata.

**Wrong guess:** that the hot bundles had started early, and were not split because of the backlog. At second 150 only two slots were busy.

The first small run took 87 s, and the others 2 to 12 s. That was not traced.

## When machines fail

One run each of c27b6fef, on 10 workers of 6 cores and 10 slots. MinIO had 16 machines of 4 cores, in sets of four with one of parity. The twelve mixed models reran 4,000 bundles of 20 MB, with warm caches.

| Second | Fault | What followed |
|--:|---|---|
| 20 to 23 | The active scheduler, the active catalog and a worker were cut off. The first two lost power, and the worker was destroyed. None came back | Slots were busy again within about 15 s |
| 55 | A store machine was destroyed. Its address stayed in the store's name | Hardly anything moved for 30 s. That is [mostly MinIO's own wait](racing-uploads.md) |

**All 48,000 bundles were right. The runs ended after 145 s, against 91 s without faults.** That is 1.6 times as long, with a store machine lost as well as the leaders and a tenth of the workers.
The aim of 1.25 is for those alone, and was not measured apart here. The commands' own times were lost, since the benchmark's curl hung on the dead address. Of the calm run, 35,460 bundles were checked.

On this cluster, two of four imports at once failed after 30 s, waiting for a later page of MinIO's listing. They passed at the second try. curl could not repeat that, whether or not it changed machines between pages.

## What stands in the way

The reruns are within 4% of the catalog's limit. The store would take over near 70 MB a bundle. The rest is beside them, and none of it has a test on one machine yet.

| | Measured |
|---|---|
| An import keeps half of the workers' cores idle, and ends in serial steps | 416 s, against the store's 110 |
| A small run waits in the store's queues, and each write of the state for its mark in the data bucket | 6 to 10 s while workers were busy, and 2 to 3 s after |
| A worker kills a slot, probably one whose revoked task has not ended in 5 s | Once in the reruns and once in the run with the bug, each in the first 12 s. No attempt failed |
| MinIO is slow to list a prefix under load | One page took over 40 s, and a collection failed until its next try |
| The index of hashes is at 2.6 times its roofline | 71 s, of which the first 20 were beside the end of the traces' import |
| Each piece of a hot bundle reads all of a file that is not sorted | On one machine and a store of 60 MB/s, 1.2 GB took 76 s, against 41 s whole |
| The loss of a store machine stalls every run | For 30 s. On one machine it now [costs 20 s, or 10 with a setting of MinIO's](racing-uploads.md) |
| Uploads in parts wait for a slow holder, though another key would go elsewhere | The slowest 1% of uploads of 1 MiB took 11 times the typical one |

The second question has only half an answer. 104 slots moved 1.0 GB/s without steering, on 20 store machines. 800 moved 20 to 22 GB/s with it, on 184 and 196, until the catalog held them back.

The second run on 800 slots took 704 core-hours, of which 150 went on starting the machines and 158 on generating the chain. Six of 246 machines had lost a quarter to three fifths of their CPU time,
and left their last shards for a second pass on the others.

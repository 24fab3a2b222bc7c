# Where the main job's time goes

## Questions for real machines

One machine has neither 800 slots nor a store of many machines, so it cannot say:

1. How far from the hardware's limit are twelve reruns of 42,000 bundles on 800 slots, and what do the slots wait for?
2. Does the rate follow the store's ceiling from 104 slots to 800?
3. Are all rows right, and what time is lost, when workers, a scheduler, a catalog and a store machine fail at peak load?

104 slots answer the third, and rehearse the first.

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

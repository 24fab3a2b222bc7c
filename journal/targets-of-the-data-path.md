# The data path's targets, and what stands in the way

Ratios are a peer's wall time over ours, on 8 cores with default settings and the standard faults. No set here is a holdout. Most runs shared their machine with a load of 100 to 300,
with the measured cores given priority and the store not. So bytes can be trusted, CPU time to a fifth, and wall time less.

The *small day* is `bench/run day --seed 4101 --bundles 16 --mean-rows 200000 --heat 10`. The twelves are of a664e414 on a quiet machine, with 48 bundles and one of 40 times the mean, from one rerun each.

| Work | Aim | Measured | |
|---|--:|---|---|
| Twelve mixed models | 2.5 | 2.78; on hex 2.59. Without the hot bundle 2.31 | Met only with it |
| The first run on a fresh import | 2.5 | 1.88; on hex 1.28, before the change to its [index](hash-keys.md#the-first-submit) | Missed |
| Twelve decoders | 3.5; 4.5 | 3.35; 4.18 | Missed by 4 and 7% |
| The small day's hundred | 4 | 2.5: 6.7 and 8.2 s against 18.4, or 50 CPU s against 139. Rows were equal | Missed |
| The same against the fused pool | | 3.5, and 1.5 in CPU time | |
| Each of `analysts` alone, in CPU time | 1 at worst | 1.0 at the median, 0.64 at worst | Missed |
| Six contracts with short lives, in CPU time | 2 | 0.8, 2.0, 2.2, 3.0, 6 and 6 | Five met |
| What one in two of 16 bundles reads | 15% | At most 11% of its source. Payments to named wallets, which no filter has, read all | Met for contracts |
| Minute prices on 5 million rows, against DuckDB on four cores | 1 | 0.67: 0.66 s against 0.44, or 1.86 CPU s against 1.47 | Missed |
| The same as of a time | 2 | 1.88: 1.13 s against 2.12 | Missed |
| What 100,000 tokens add to a decoder | 15% | 45%, and 48% in CPU time | Missed |
| The hundred's output, over the pool's | 10% | 8.9% | Met |
| The hundred's reads, over their sources | 1.3 | 2.3: 2.7 GB for 1.17 | Missed |
| Slots killed | None | [None in 14 runs](slot-memory.md#what-a-crowded-slot-held) | Met |

The import of those 1.17 GB took 11 to 14 CPU s, and their filters 2.4 to 3.8 more, in the background.

Lookups now fetch their hash tables' slots ahead. Before that, the tokens added 54 and 60% of CPU time, in two medians of three or four runs. The builds did not alternate, so the gain is near the noise.
The hundred models that each join one event to transactions were not timed again.

## Where the wall time goes

The small day's twelve mixed models, sampled ten times a second, took 1.9 s where their CPU time needs 1.4. For the first 0.2 s the submits are checked, and for the last 0.25 s slots fall idle and the last commits go.
In between, 7.5 of 8 cores are busy, so the hot bundle leaves no tail. One turn of six took 3.4 s with no more CPU time. By the code, a lost reply to a describe or an open holds up every submit for 2.5 s.

The hundred wait about a second for their submits. Then each of eight slots plans each model, which is about a fifth of all CPU time in so short a run, and nothing in a long one. Each submit also reads a sample.

## What stands in the way

- **The profile is flat.** In 22 mixed models, the scan has 21%, the writer about 20%, key tables 11% and expressions 9%. No function has over 8%. The largest copies, which clear a page before it is
  decompressed and join a step's batches, are 1.3% each.
- **Tokens.** The join adds 1.05 CPU s to 5 million rows, and DuckDB's adds 1.1 to 1.5. The aim allows 0.33, since our decoder is four times as quick as DuckDB's. The probe is 15% of the samples and the memo's seal 3%. The rest writes two more columns.
- **Prices.** Reading and indexing them is 27% of the samples, and the control plane 13%. To foresee the size of the matches, a batch's keys are computed twice, which is 5%. Without that, it would still miss.
- **A model alone** fetches its columns over HTTP and checks them, where the pool reads local files.

## A copy of the logs that is clustered by event

It was weighed on the figures of an earlier trial, with no new measurement, and **not built**. Such a copy made a lone selective model six times cheaper, but twelve realistic models only 16%, and they read more. It takes half as much room again as the logs,
and pays after about 22 lone reruns. Filters now spare a short-lived contract most bundles, and the workers' caches spare the store most repeated reads, so less is left to gain. To stay exact, the copy would need each row's position, and a merge for windows, ties and Python.
It is the lever for a lone model of an event that is in every bundle, which still misses its aim.

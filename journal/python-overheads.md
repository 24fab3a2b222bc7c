# What a Python run costs beyond its function

With [templates](python-templates.md), Python was still slower than a pool that calls the same function once for each file.
Figures are for 16 bundles of 335,000 logs on 4 cores, after a warm-up. Each is one run, on a machine with a load of 30 to 150 on 32 cores,
where repeats differ by 20% or more. So trust the CPU times more than the wall times, and small differences not at all.

## Where the time went

| Function | Wall s: check, then tasks | CPU s: the check and scheduler | Worker | Slots | Python | Pool |
|---|--:|--:|--:|--:|--:|--:|
| Polars, ticks | 0.4, 1.1 | 0.5 | 0.3 | 1.1 | 2.5 | 1.3 |
| pandas, prices | 0.8, 2.4 | 1.0 | 0.7 | 1.5 | 6.2 | 5.2 |
| DuckDB, connecting in each call | 2.1, 4.4 | 2.7 | 1.3 | 1.7 | 13.6 | 1.7 |
| A loop over names | 0.8, 2.4 | 1.1 | 0.8 | 1.7 | 6.3 | 8.0 |

The worker's share was mostly its memory watchdog. With the slot's own watcher, that was about a tenth of all.

**The roofline is the function's own calls.** Outside rebundle, a bundle's 20 batches of 16,384 rows took 90 ms with Polars' ticks and 720 with
DuckDB. The pool's whole bundle takes 84 and 104. So with about 45 ms of reading, and nothing else, those two could reach 0.6 and 0.14.
A fork, its first page faults and its exit add 20 to 45 ms.

## Changes

| Change | By itself | Kept |
|---|---|---|
| The watchers keep their files in `/proc` open, and walk page tables only over the limit (77063882) | The worker took 0.27, 0.40 and 0.17 s, from 0.38, 0.55 and 0.45. Two later pairs showed no gain | Yes |
| A fault by which a fork grew copied nothing, and forks are found through open files (58d44d2e) | The worker took 0.26 and 0.31 s, from 0.46 and 0.60 | Yes |
| No loop over a pandas column of one plain type | Output took 9.8 ms a bundle, from 14.2 | Yes |
| A file's imports are read once in a slot | One fork fewer for a check with `SOURCE`, and for a file that imports only pyarrow. Not timed alone | Yes |
| Arrow sums the lengths of views, and the plain schema is remembered (95241c3b) | 16.7 and 3.3 ms a bundle, from 14.9 and 1.6 | No |
| Huge pages for a template's objects (af764f9d) | 1 to 5 ms less for a fork, and 170 to 370 more for a template | No |
| Evicting at 7/8 of the slot while Python runs (988534ea) | Within the noise, and it halves the lead over the watchdog | No |
| Trimming the slot's heap less before a first load | Zeroing was 7.4% of the samples, from 8.0 | No |
| A larger thread cache in glibc, for DuckDB | 620 to 840 ms a bundle, in no order | No |

## Result

The pool's time over ours, by CPU time (and wall time), check included.

| Work | Aim | Before | After |
|---|--:|--:|--:|
| Twelve with `SOURCE` | 2.5 | 2.01 (2.31) | 2.60 (2.42) |
| A loop with a decoding `SOURCE` | 5 | 3.46 (3.56) | 4.25 (3.49) |
| Eight vectorised, the median | 0.8 | 0.59 (0.50) | 0.62 (0.59) |
| The least of those | 0.5 | 0.10 (0.08) | 0.10 (0.08) |
| The loop over names | 0.9 | 0.84 (0.78) | 0.94 (0.72) |

The other three loops had 0.71 to 0.76 before, and were not timed again. A bundle of 30 logs takes 39 CPU ms with pyarrow, 58 with Polars and
112 with DuckDB, where the aim is 50. **So most aims are missed.**

## Not built

- Fewer pieces in the check, which makes about 50 calls. That would weaken a guard against wrong rows.
- One copy each way. All of the slot's copying is 2 to 8% of the samples.
- One template for a worker's slots. Forks share their template's folder and so take turns, and it would save only a slot's first start.

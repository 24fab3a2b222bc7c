# The figures of 0.8.0

Against 0.7.0, reruns of many small bundles are 1.4 times as fast. **On real-sized rows, no gain shows.** Of the aims against the pools, only mixed models on hex text reach theirs, and only just.

Twelve small reruns once looked 19% slower than in 0.7.0. That did not recur, and one binary's own time moved by 40% with its host's load.

## Method

Release builds took turns on virtual machines with 32 AMD EPYC cores that ran nothing else, on shared hosts. One copy of `bench/` drove all: 0.7.0 is ffed8afc, and [the baseline](baseline.md) 4c9dbe8.
[The manual](../docs/reference/performance.md#on-one-machine) has the commands. To save time, a wrapper left out later first runs, checked only the pool's first output, and started the baseline as a third cluster. There were no untimed rounds.

Every timed run of `bench/run` had all its rows checked. `settling.py` checks less: after each rerun, one table's count and a sum over its keys, and a second table's at the end.

Figures are wall seconds, with CPU seconds in brackets.

## 220a2e83, on a quiet host

Only a few fixes came later. The seed is 52807. A time limit cut the pool's third run of decoders on hex, the third round on the plain chain, its decoders, and Python on small bundles.

| Held out, 48 bundles | First run after the import | Reruns | The pool | Times the source read: first; last rerun | Output MB; the pool's |
|---|---|---|---|---|---|
| Mixed, hot | 9.92 (63) | 5.62, 5.73, 5.29 (43, 43, 40) | 12.23, 11.80, 11.27 (95, 91, 87) | 1.70; 1.10 | 1,364; 1,306 |
| Mixed, hot, hex | 14.89 (102) | 8.98, 9.01, 9.49 (69, 70, 74) | 22.93, 23.04, 23.48 (178, 179, 180) | 1.66; 0.92 | 1,444; 1,296 |
| Decoders, hot | 3.00 (22) | 3.06, 3.05, 3.38 (23, 23, 25) | 8.77, 8.48, 8.88 (69, 66, 69) | 1.35; 1.24 | 1,472; 1,505 |
| Decoders, hot, hex | 4.93 (37) | 5.35, 4.82, 4.62 (38, 35, 35) | 16.28, 15.80 (128, 124) | 1.13; 1.17 | 1,490; 1,501 |
| Mixed, plain chain | | 3.24, 3.12 (24, 23) | 6.33, 6.20 (48, 47) | 0.83 | 760; 739 |
| The same with 0.7.0 | | 3.36, 3.23 (24, 23) | | 0.87 | 760 |

The first mixed run after an import takes 1.7 times as long as a rerun, and decoders do not. The likely cause is the index of hashes that a first join waits for, but it was not timed alone.

| Held-out Python, 16 bundles | Ours | The pool |
|---|---|---|
| Twelve with `SOURCE` | 7.35, 6.67, 7.93 (40, 33, 37) | 10.68, 9.82, 10.24 (77, 72, 74) |
| Twelve without, which read the source 7.2 times | 13.64, 13.19, 12.99 (100, 97, 96) | 8.99, 8.96, 8.77 (66, 65, 64) |

Alone, by medians of three, the vectorised functions had ratios of 0.36, 0.43, 0.46, 0.48, 0.67, 0.71, 0.72 and 0.87, and the row loops 0.80, 0.89, 0.90 and 1.02. They are unnamed so that nobody tunes to them.

| The dozen | 0.8.0 | 0.7.0 | Baseline |
|---|---|---|---|
| Reruns of 32 real-sized bundles | 1.93, 1.40, 1.29 (7.3, 7.2, 7.3) | 1.92, 1.17, 1.29 (7.2, 7.1, 6.5) | 2.10, 2.33, 2.31 (10.5, 10.9, 11.2) |
| `settling.py`, 2,000 bundles: first runs | 5.66, 5.21, 4.59 | 5.17, 5.67, 5.14 | |
| Reruns | 11.6, 11.6, 12.8 | 16.4, 16.4, 17.2 | |
| Without the limit on requests | 7.43, 10.4, 7.61 | 10.7, 10.4, 11.0 | |
| Unchanged | 6.35, 6.19, 5.93 | 11.2, 10.8, 9.97 | |

The catalog's CPU time for a rerun's bundle fell from 0.43 to 0.22 ms. The scheduler's (0.19) and the workers' (1.7) did not.

## Earlier commits, on sets that were tuned on

| aa981730, quiet host | It | 0.7.0 | Baseline |
|---|---|---|---|
| The dozen on 500 bundles of 40 logs: reruns | 3.58, 3.76, 3.51, 3.58, 3.72, 3.54, 3.90 (7.8) | 3.89, 3.29, 4.02, 4.49, 4.23, 3.40, 5.40 (8.2) | 3.66, 4.25, 3.53, 3.20, 3.54, 3.58, 3.34 (4.5) |
| First runs | 3.27, 3.34, 4.09, 3.34, 4.46, 4.21, 3.35 (6.4) | 2.38, 3.61, 3.87, 4.33, 3.39, 3.06, 3.70 (6.9) | 4.23, 4.92, 5.07, 4.41, 5.23, 4.55, 3.72 (5.0) |
| The dozen, reruns of 48 real-sized bundles | 2.27 | 2.22 | 3.74 |
| `mixed`: first; rerun. The pool took 9.27 | 5.89; 4.48 | 5.91; 4.52 | |
| `realistic`. The pool took 6.37 | 1.94; 2.03 | 2.19; 2.10 | |

So on tiny bundles and a near store, the baseline reruns as fast, with 42% less CPU.

| a664e414, on a host that was busy in half of the rounds | It | 0.7.0 |
|---|---|---|
| `mixed`, reruns of 12 bundles | 2.26, 2.08, 2.41, 1.62, 1.55, 1.54, 1.73, 1.85, 1.68 | 1.50, 1.54, 1.66, 2.42, 1.83, 1.73, 1.83, 2.01, 1.91 |
| First runs | 1.98, 1.84, 2.43, 1.96, 1.72, 1.45, 2.00, 1.73, 1.64 | 1.56, 1.42, 1.18, 2.20, 2.20, 1.78, 1.94, 1.76, 1.93 |
| `mixed`, 48 bundles: first; reruns | 7.72, 6.02, 6.39; 5.47, 4.21, 4.79 | 5.91, 7.03, 6.20; 4.73, 5.22, 5.02 |
| `realistic` | 2.76, 2.41, 2.31; 2.83, 2.04, 2.25 | 2.35, 2.59, 2.83; 2.61, 2.58, 2.27 |
| The dozen, 64 real-sized bundles. The baseline took 5.31; 5.37 | 2.88; 2.80 | 2.59; 2.68 |
| The dozen, 500 tiny bundles. The baseline took 5.32; 3.64 | 3.00; 3.92 | 2.21; 3.48 |
| `settling.py`, 3,000 bundles: first runs; reruns | 6.69, 9.63, 6.54; 16.9, 17.8, 18.3 | 6.70, 10.4, 7.11; 21.7, 25.4, 20.9 |
| Without the limit; unchanged | 12.3, 11.2, 10.1; 9.38, 10.1, 7.74 | 13.4, 17.0, 14.7; 16.2, 18.3, 15.5 |

In single runs of that commit, the sets that were tuned on did better against the pools than the held-out ones later: with a hot bundle, reruns of `mixed` had 2.78 and 2.59 on hex, and of `realistic` 3.35 and 4.18. `python_source` had 2.41, and `python` 0.63.
